# An old copy of a state is not told what a restore took from another copy

Status: partly fixed

**Found by** the model that designed [the rules for copies of a state](../copies-of-a-state.md).

**How it showed.** One copy of a source's state sent a message, and a restore took it. Another copy, which had not connected in between, was told nothing. A codename is such a copy at every visit.

**What is mended.** We had held that a store cannot tell that it was restored, which has been false since holds came. `resume --went-back` now notes in each shard when that was, and to which hour the shard had gone back.
Every connection's first welcome has the last four such notes, of which the oldest covers all before it. A conversation says them once, unless a loss has told it of the restore. A codename says them at every return, and with its refusal of words that the inbox does not know.
A store that had served before a source or a service showed it to be old does not know its date, and says so.
`TestAnOldCopyIsToldOnceThatTheInboxWentBackAndToWhen`, `TestACodenameIsToldOfARestoreBetweenItsVisits` and `TestAShardRemembersAFewSetbacksThatCoverAll` test this.

**Cost.** After a restore, a first welcome has up to 66 more bytes, and any source can learn its dates. Every conversation that has lost nothing gets one notice.

**What no program can tell.** In one history, copy B sends a tip, the store goes back to before that, and copy A connects. In the other, B sends nothing, and the same restore happens. Once B and the replaced store are gone, every remaining byte is the same, so A cannot learn whether anything is lost, or what (`TestKnownBugOldCopyUntold`).

**The two histories, checked** by the tester of the operator's side, a model. It holds once the replaced store is gone.

**Why a readable old store is not used.** `restore` would have to compare every stream's list, and write what is missing into the restored store. Copy A has neither the text nor its number, and the old store is usually missing, so silence would prove nothing. Copy B is told exactly what to send again.

All that was saved between the two dates is gone, so they already say which letters to send again. The old store could add only whether there were any, since it has no text that a source could open. That is not built, and so this is listed as a bug.

**What a user can still meet.** An old copy of a conversation, or a codename, is told only that the inbox went back and to when, and not whether that took anything. A restore under an earlier release, or one that the operator has not resumed with `--went-back`, is not told at all.
