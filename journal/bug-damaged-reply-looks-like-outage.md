# A damaged text reply looks like an outage

Status: open

**Found by** changing one byte of a 90 kB text reply in a lone embedded store's `PIECES`. The source can still send, but `lanternpost replies` waits 40 s and says that the inbox may be down. Later replies to that stream wait too, and none of them is lost.

**Cause.** The inbox cannot finish the reply's frame, so `beforeDamage` holds it back, with all that follow it. Only the operator's log says so. A damaged file's download is refused with `ErrDamaged`, but a text has no such answer.

**Way out.** `lanternpost inbox read` names the reply. Once it is withdrawn, the later ones arrive.

**What would mend it.** The inbox would tell the source that its next reply is damaged, without ending the stream, and `replies` would say that at once. This has not been tried.

**Test.** `TestKnownBugDamagedReplyLooksLikeOutage` shows that `Receive` is told nothing by an inbox that has met the damage and still gives receipts. It does not run the command.
