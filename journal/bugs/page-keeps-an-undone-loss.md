# The page keeps a loss that a newer backup has undone

Status: fixed

**Found by** the tester of the page and the phone bindings, a model.

**How it showed.** Too old a backup was restored, and then the newest. The page went on calling a tip "Lost" that the inbox held, so its source sent it twice.

**Cause.** The page shows a loss before the conversation passes it, and nothing took that back.

**Fix.** Until it is passed, each new account replaces the last, and a later connection that finds no loss withdraws it.

**Found in the fix** by its tester, a model. If the newer backup lacked only a reply, the conversation passed that harmless loss, and the cards stayed. The loss that is passed now replaces the one that was shown (`TestALossIsTakenBackIfTheNewerBackupLacksOnlyAReply`).

**Test.** `TestALossThatANewerBackupUndoesIsTakenBack`.

**Cost.** The page can take up to a minute to look again.
