# A ban was confirmed and did nothing

Status: fixed

**Found by** a model that tested the operator's tools on the real programs, before the change that caused it was released.

**How it showed.** A service read a stream's `as_of`. The operator banned the stream and lifted the ban. The service's first call to ban then succeeded, and the source was still told "Saved". Lifts and drops had the same fault.

**Cause.** The first fix of [failover-bans-twice](failover-bans-twice.md) knew a repeat by its `as_of`, which is the same for all readers until the stream changes.

**Fix.** The inbox no longer tries to know repeats. An outdated ban, lift or drop is carried out if it would change nothing, and is refused otherwise. So success always means that the effect stands, and it outdates abandoned calls as any success does.

**Not taken.** A random part in each `as_of` would tell the callers apart, but a machine of an earlier release would refuse such an `as_of` during an upgrade.

**Cost.** A repeat that another caller has overtaken gets an unknown outcome, where it had success.

**Tests.** `TestAnotherCallersBanWithTheSameAsOfPassesForNoRepeat` and `TestAnotherCallersDropWithTheSameAsOfPassesForNoRepeat`
