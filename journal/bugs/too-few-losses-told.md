# After a second restore, a source was told of too few lost messages

Status: fixed

**Found by** the project's own black-box check, and repeated by the model that tested sources with the script sources/k2.

**Cause.** A source took a shorter store's last message for one of its own, unless it had met an earlier loss just there.

**Fix.** The state keeps fingerprints of its last 96 messages, and the refusal carries the inbox's. The range starts after the last match. With no match it says `SomeMayRemain`, or `EarlierMessages` if there was nothing to compare.

**Test.** `TestMessagesOfAnotherHistoryAreNotTakenForTheSourcesOwn`. It replaces `TestALossOfUnknownDepthIsToldAsSuch`, whose case now has an exact answer, and keeps that warning for a deeper one.

**Cost.** The stream state is at version 4, and about 1 kB longer as text. An ordinary loss of over 96 messages, or one that reaches back before the upgrade, now adds "perhaps earlier ones too". Whoever holds two copies of a state can test a guess at the message that followed the older.

**Tried or rejected.** Exactness at every depth needs unbounded state, since any position may come back.
