# A ban, or the dropping of a consumer, could take effect twice

Status: fixed

**Found by** a model that checked the clients' record, by reading. Another model then showed it in tests.

**How it showed.** A machine carried out `Remote.Ban` and died before it answered. Another caller lifted the ban, and the first call banned the stream again.
`Remote.DropConsumer` likewise dropped what the consumer had acknowledged since the first try. The search for the same mistake found that `RevokeToken` could revoke a later token of that name, and that a drop which one shard called outdated was made twice in the others.

**Cause.** The `Remote` repeated the request at another machine, which refused it because the first try had made its [`as_of`](closed-call-takes-effect.md) outdated. It took that to mean that the call had done nothing, read a new `as_of`, and called again.

**Fix.** One `as_of` takes effect once. Each of the 256 rows for bans, and for drops, keeps a keyed digest of its last 16 calls, and a repeat of one of those succeeds and does nothing. That also serves scripts, which repeat by hand.
A `Remote` reads a new `as_of` only if no try of the old one can have taken effect. Otherwise it says that the outcome is unknown, which covers tokens, calls that the row has forgotten, and a leader of an earlier release. A drop gets a new `as_of` only for the shards that refuse the old one.

**Not taken.** To report every such outcome as unknown needs no row, but would fail the plain case, in which only the call itself has changed anything.
The rule does not close [a call that was given up](closed-call-takes-effect.md), which arrives once and finds nothing changed.

**Cost.** A ban or a drop writes one more row of up to 130 bytes. The rows are at most 512 in a shard, and earlier releases ignore them. No message's path has changed.

**Tests.** `TestAFailoverBansOnce`, `TestAFailoverDropsOnce`, `TestACallThatTheInboxHasForgottenIsNotMadeAnew`, `TestAFailoverRevokesNoLaterToken` and `TestADropThatOneShardRefusesIsNotRepeatedInAnother`
