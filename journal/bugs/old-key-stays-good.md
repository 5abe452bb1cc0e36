# A waiting command forgot the inbox's new key

Status: fixed

**Found by** the testers of privacy and of the operator's tools (the scripts privacy/04 and operator/05). A later tester of the clients showed that a slower command undid `--moved`,
and that after a mistaken `--moved`, `--to` with the right address delivered to the wrong inbox.

**Cause.** The state was stored only after a receipt or a reply, and the last command to write always won.

**Fix.** Each open stream of a command stores a new key or place as the welcome brings it. The file takes it only if no other command has changed the key since this one last looked.
Otherwise the command fails with `ErrOldKey`, stores nothing and says no "Saved", since it may be talking to a thief. `--moved` with a key that the inbox has given up keeps the present key.
Only the inbox's own handovers make an address stand for it. The library's side, in `State.Merge` and the outbox steps, is in the journal of the streams' bugs.

**Tests.** `TestAWaitingCommandStoresTheInboxsNewKey` (fails on fde07fa), `TestNoCommandTakesAConversationBackToAnOldKey` and `TestOnlyTheInboxsOwnHandoversMakeAnAddressStandForIt`. Both scripts pass.

**Wrong guess.** A list of keys that were left looked enough for concurrent commands. But a thief can sign a handover to a key of its own, which is on no list.

**Cost.** A command that overlaps another's change of key can fail, and is then run again.

**Found after the fix.** A model that tested it showed that a command which the inbox refused, as for its quota, got no welcome and so kept the old key. A thief then got the next text.
A stream now takes the key with the inbox's first frame of any kind (`TestARefusedStreamTakesTheInboxsNewKey`).
