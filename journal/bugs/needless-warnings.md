# A source is warned of a double or a loss that has not happened

Status: fixed

**Found by** the design, and by the testers of the source's commands and of disk faults, both models.

**How it shows.** Neither case hides a loss or a double.

- Once a reply has closed the record of an interrupted `send`, every later `send` of that conversation says that something may arrive twice. So does every one after a power cut that comes within seconds of a `send` that succeeded.
- A restore brings back a message that an earlier one had taken. If a third takes it again, the source hears that what another copy has sent cannot be checked.

**Cause.** The first is deliberate. Whatever lets a command tell a new text from the interrupted one lets the holder of the file test guesses at it, and [a narrower warning](send-repeats.md#the-warning-goes-to-every-send) was built and undone for that reason. A blank note that a power cut brings back looks just like that of a `send` which was killed at its exit. To sync its removal would lengthen the time in which a kill delivers twice untold.

In the second, the state has dropped that message from its list, and the inbox's tally then counts one that the state has no receipt for. A fix would keep the lost items, and ask about them too. It has not been tried.

**What is mended.** A receipt that never came [no longer casts doubt](needless-doubt.md) on files that the store holds. The conversation's file keeps what the latest loss has taken, so a program that shares it need not call all its letters unsure.

**Losses, fixed.** [A loss is the difference of two lists](../names-and-lists.md), so it casts no doubt, and nothing is told if nothing is gone. `TestASourceAcrossARestore` has the second history.

**A warning of repeats.** A `Stream` that meets a loss sets `RepliesMayRepeat` if it has ever had a reply, even if its recent list has them all. We tried to warn only if some reply is not listed, and that test passed. But the service can post a lost reply again after it has left the list, and it then came twice with no warning.
A source now [keeps every reply's ID](../replies-by-id.md), so the warning has gone (`TestNoReplyComesTwiceHoweverLongAgoItCame`).

**Sending, fixed.** No send warns of a double any more, since [every letter has a key](../keys-for-letters.md). The page calls a letter saved if it has left the outbox and was not cancelled (`TestALetterThatAnAppHasSentIsCalledSaved`).
The fifth release did not store the numbers of a queued letter's saved files. They are now worked out if they are all of the conversation's files, and for the last one if the state names its upload (`TestTheOutboxOfVersion5KnowsItsSavedFiles`). Otherwise a loss before the first flush names them, which is true, and the outbox sends them again too.
