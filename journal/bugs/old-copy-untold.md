# An old copy of a state is not told of another copy's loss

Status: open, no fix is possible

**Found by** the model that designed [the rules for copies of a state](../copies-of-a-state.md).

**How it shows.** One copy of a source's state sends a message, and a restore takes it. Another copy, which has not connected in between, is told nothing. The copy that sent it is told if it is used again.

**Cause.** A store cannot tell that it was restored, so a source brings the evidence, and this copy has none.

**The argument, checked** by a model that did not write it. It holds. The old copy and the restored store have the same bytes as if the message had never been sent. A store that knew of its restore could only warn every source, whether or not it has lost anything.

**The two histories.** In one, copy B sends a tip, the store goes back to before that, and copy A connects. In the other, B sends nothing, and the same restore happens. Once B and the replaced store are gone, every remaining byte is the same, and only the first calls for a warning.
Copy A never called that tip saved. So each account of a loss says that it covers what this copy has seen.

**Test.** `TestKnownBugOldCopyUntold`.

**The two histories, checked** by the tester of the operator's side, a model. It holds once the replaced store is gone. While that can be read, `restore` could see the tip, but copy A has never called it saved, so nothing that A says is false.

**Why a readable old store is not used.** `restore` would have to compare every stream's list, and write what is missing into the restored store, for a new kind of notice. Copy A has neither the text nor its number, so the notice could only say that something which A never sent is gone.
The notice would be missing whenever the old store is, which is the usual reason to restore, so its absence would prove nothing. Copy B is told exactly what to send again.

**What a user can still meet.** An old copy of a conversation is not told that a restore has taken what another copy sent since the old one last connected. Keep using the latest copy.
