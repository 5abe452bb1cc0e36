# A source is warned of a double or a loss that has not happened

Status: open

**Found by** the design, and by the testers of the source's commands and of disk faults, both models.

**How it shows.** Neither case hides a loss or a double.

- Once a reply has closed the record of an interrupted `send`, every later `send` of that conversation says that something may arrive twice. So does every one after a power cut that comes within seconds of a `send` that succeeded.
- A restore brings back a message that an earlier one had taken. If a third takes it again, the source hears that what another copy has sent cannot be checked.

**Cause.** The first is deliberate. Whatever lets a command tell a new text from the interrupted one lets the holder of the file test guesses at it, and [a narrower warning](bug-send-repeats.md#the-warning-goes-to-every-send) was built and undone for that reason. A blank note that a power cut brings back looks just like that of a `send` which was killed at its exit. To sync its removal would lengthen the time in which a kill delivers twice untold.

In the second, the state has dropped that message from its list, and the inbox's tally then counts one that the state has no receipt for. A fix would keep the lost items, and ask about them too. It has not been tried.

**What is mended.** A receipt that never came [no longer casts doubt](bug-needless-doubt.md) on files that the store holds. The conversation's file keeps what the latest loss has taken, so a program that shares it need not call all its letters unsure.

**Test.** `TestKnownBugNeedlessWarnings`.

**A warning of repeats.** A `Stream` that meets a loss sets `RepliesMayRepeat` if it has ever had a reply, even if its recent list has them all (`TestKnownBugNeedlessWarningsOfRepeats`). We tried to warn only if some reply is not listed, and that test passed. But the service can post a lost reply again after it has left the list, and it then came twice with no warning.
`TestAReplyThatIsPostedAgainLateComesOnlyAfterAWarning` now holds that, and the rule was not kept. A state would have to keep the replies of each loss for good.

**A file of an earlier release's outbox.** A tester of these fixes, a model, left a letter with one saved file in the outbox of cc7f4c5d, upgraded, and restored the inbox before the next flush. The loss asked for that file, and the outbox sent it again too.
That release did not store the file's number. To take the last numbers for it would hide the loss of a file that a `send` has delivered since. The state names its last file, so that one could be matched by its resume key, which has not been tried. `TestKnownBugNeedlessWarningsOfAnOldOutboxFile` shows it.

**An app's letter in the page.** The tester of the source's programs, a model, had an app flush a letter without a key while the page ran. The page called it unsure, since the file records only keyed letters as saved. To add the others would push keyed ones out of that list. Going by the list of cancelled letters is left to try. `TestKnownBugNeedlessWarningsOfAnAppsLetter` shows it.
