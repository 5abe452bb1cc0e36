# A ban, or the dropping of a consumer, could take effect twice

Status: fixed

**Found by** a model that checked the clients' record, by reading. Another model then showed it in tests.

**How it showed.** A machine carried out `Remote.Ban` and died before it answered. Another caller lifted the ban, and the first call banned the stream again.
`Remote.DropConsumer` likewise dropped what the consumer had acknowledged since the first try. The search for the same mistake found that `RevokeToken` could revoke a later token of that name, and that a drop which one shard called outdated was made twice in the others.

**Cause.** The `Remote` repeated the request at another machine, which refused it because the first try had made its [`as_of`](closed-call-takes-effect.md) outdated. It took that to mean that the call had done nothing, read a new `as_of`, and called again.

**Fix.** An outdated ban or drop succeeds if it would change nothing, as when only its own first try has come since. That also serves scripts, which repeat by hand.
A `Remote` reads a new `as_of` only if no try of the old one can have taken effect. Otherwise it says that the outcome is unknown, which covers tokens, calls that another has undone, and a leader of an earlier release. A refusal of a drop names the shards that have refused, and only those get a new `as_of`. An earlier release names none, so there the others still drop twice.

**What failed.** The first fix kept digests of the last calls, and [took another caller's first call for a repeat](confirmed-ban-does-nothing.md). One request for each shard would leave an abandoned drop half done.
The rule does not close [a call that was given up](closed-call-takes-effect.md), which arrives once and finds nothing changed.

**Cost.** Such a refusal has one more field. No message's path has changed.

**Tests.** `TestAFailoverBansOnce`, `TestAFailoverDropsOnce`, `TestACallThatOnlyItsFirstTryHasOutdatedSucceeds`, `TestAFailoverRevokesNoLaterToken` and `TestADropThatOneShardRefusesIsNotRepeatedInAnother`
