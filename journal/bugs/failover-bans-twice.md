# A ban, or the dropping of a consumer, can take effect twice

Status: open

**Found by** a model that checked the clients' record, by reading. Another model then showed it in tests.

**How it shows.** A machine carries out `Remote.Ban` and dies before it answers. Another caller lifts the ban, and the first call bans the stream again.
`Remote.DropConsumer` likewise drops what the consumer has acknowledged since the first try, so those messages come again. That breaks the promise that a machine's failure repeats no call.

**Cause.** The `Remote` repeats the request at another machine, which refuses it because the first try has made its [`as_of`](closed-call-takes-effect.md) outdated.
`changeAsOfNow` takes that to mean that the call has done nothing, so it reads a new `as_of` and calls again.

**No fix has been tried.** The refusal does not say whose change outdated the call. A call could bring the random value that it leaves, and so know its own, or the `Remote` could report that the outcome is unknown.

**What to do.** Let such a call return before you lift the ban or start the consumer again.

**Tests.** `TestKnownBugFailoverBansTwice` and `TestKnownBugFailoverDropsTwice`
