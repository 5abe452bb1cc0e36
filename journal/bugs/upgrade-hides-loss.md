# A restore can go unnoticed by a state that an early release wrote

Status: partly fixed

**What no program can tell.** In one history a source of the first release sends a file, and a restore takes it. In the other the source sends no file.
That release's state has no trace of a file, so the state and the store have the same bytes in both (`TestKnownBugUpgradeHidesLossOfAFile`). The conversation therefore says, once, how many files the inbox has had, and that it has nothing to compare that with.

Nor can a state tell what a store has in its early places, until it has had a list. It kept the prints of its last 128 items, or before the fifth release of one text. In one history the store's only text is the first of the source's 140. In the other, the store is a rival copy, and that text is the 140th.
The state and the answers look the same, so all 140 are [unchecked](../unchecked-after-an-upgrade.md), which is true in both (`TestATextThatARivalStoreHasInAnEarlyPlaceIsNotCalledLost`). Message 140 used to be called lost. The cost is that an ordinary restore, which such a state meets at its first connection, now says "unchecked" where it said "lost".

**Found by** the model that designed [marks](../restores.md).

**What is mended.** A state from before there were marks does not say whether a reply came whole or as withdrawn. So it passed a reply whose withdrawal a restore had undone.
A converted state now keeps no reply at the inbox until it has [asked for those that it has passed and the inbox holds untaken](../replies-by-id.md#earlier-releases). They come as doubtful.
`TestAnUpgradeHidesNoReplyWhoseWithdrawalARestoreHasUndone` runs on what each release wrote.

The sixth release kept the IDs of its saved letters, without their numbers. `Queue` took such a letter as saved, so the page answered "saved" for one that a restore had taken.
It now goes into the outbox, and leaves unsent only once the inbox has accepted the conversation's marks (`TestOnlyTheInboxCallsAnEarlierReleasesLetterSavedAgain`). After any later loss the page calls it unchecked, since any number may be its own.

**Tried, and not kept.** We had the store refuse an old state that has kept a reply which it holds untaken. But a state whose last confirmation never arrived shows the very same, and was told of a restore that never was.

**The two histories, checked** by the tester of the operator's side, a model. It holds: the first release's conversation file has only the stream's state and the keys of unfinished uploads, so a finished file leaves nothing there.

**Both pairs, checked** by the second reader of the replaced tests, a model. They hold. To try the store's text as message 140, a source needs the hash of place 139, and its state has only a print of that, or nothing.
Marks do not help either: a rival copy that has the 140th text looks like a rival that has any other.

**What a user can still meet.** Earlier releases kept too little of what they sent, so a restore can leave some of that unchecked. A file of the first release that a restore took before the source upgraded cannot be named. So the conversation says once how many files the inbox has had, and [that the inbox went back](old-copy-untold.md).
