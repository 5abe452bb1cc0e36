# A repeated `send` can deliver twice

Status: fixed

Every letter now has a key, and the inbox saves each name once: see [keys for letters](../keys-for-letters.md). The rest of this file is what came before. The rounds, notes and warnings that it describes are gone, with their tests.

**Found by** the project's own measurement (K5), the manual (K6, the script sources/k6), and the script clients/load.

## Beside a command that reads replies: fixed

The script clients/load kills commands within 0.4 s and runs them again at once, while a service answers every message and another command reads the replies. After the fix of [saved-but-not-sent](saved-but-not-sent.md) it found 44 repeats in 100 s.

**Cause.** A reply was nearly always shown between a send's start and its repeat. That closes the send's record, since the same words may be the answer.

**Fix.** The rule stays, and the history changes. A new reply waits for up to two seconds while a send is unfinished, alive or dead, and new sends wait behind the reply. A prompt repeat thus comes before the reply, and is surely a repeat.
The record is also closed just before each reply is printed. It was closed once before a batch's downloads, so a send that was interrupted during those could swallow the answer, and say "Saved".
The model that tested the clients found that too, and that a download which showed nothing closed the record.

**Rules that were rejected.** Each lets some reply leave the record open: one shown while the send was alive, or before its receipt or its "Saved", or by a command that began earlier.
Each has a history in which the source reads a question in a second terminal, stops a `send yes` that hangs, and answers `send yes`. "Saved" would then be false.
A mark by which the inbox drops a possible repeat loses the same answer, and the service already sees two equal texts in one stream.

**Tests.** `TestAReplyWaitsForASendThatIsRunAgainAtOnce`, the others in its file, and `TestTheSameWordsAnswerAReplyThatWasShownAfterALongDownload`. The scripts clients/load, clients/01, clients/02, reports/03 and sources/07 pass.

**Cost.** A reply can come two seconds late, once for each unfinished send, and a send as much later. Behind a suspended command either waits four seconds more.

## What remains

**After a reply.** `send --wait yes` is stopped, a reply is read, and `send yes` is run. The script sources/k6 wants one "yes" from those steps, and the control of clients/01 wants two.
A duplicate shows and a loss does not, so it delivers. The same goes for a long upload during which a reply is read.

**At the exit.** The caller learns of success from the exit status, and no process can change its disk and exit in one step. If the record outlives the exit, the next equal message is lost.
If it does not, a kill between the two leaves a command that looks unfinished and has no record. The erasing must outlast a power cut, so the gap is one sync long.
Of 298 sends that were killed within 20 ms of "Saved", 3 came twice, on a machine with a load of 160.

**Who is told.** Whatever let a command recognise itself as the repeat would let the file's holder test guesses at the text. So a closed record, or a note of zeros, leaves one flag, and every later `send` says that something may arrive twice.
At first the next `send` used the flag up, and two testers got untold repeats from 2 of 288 and 6 of 647 kills. An hour's limit on the note had the same fault.
The second run of a command that was warned is now warned too (`TestEveryRunThatMayDoubleIsTold`). A kill between the note's removal and the exit goes untold.
The cost is a line of warning from each `send`, for the rest of such a conversation. [Hints](#the-warning-goes-to-every-send) would end that, at too high a price.

**Test.** `TestASendThatIsKilledAfterItSaidSavedDeliversOnce` shows the first case, and `go test ./cmd/lanternpost -v -run KillsAround -kills 300` measures the second.

## From an old copy of the outbox

The tester of a source under disk faults, a model, backed up a device with a letter in its outbox. Another message and then the letter were delivered, and the backup was put back. The text arrived again, under the same `id`.
That copy finds its place taken, and cannot ask whether a later one holds its text. A fix needs the inbox to drop a repeated key, and so to keep each message's `id` beyond its deletion. It has not been tried. `TestKnownBugSendRepeatsFromAnOldOutbox` shows it.
That would cost about 40 bytes for good, and a row's read and write, for every keyed text, and it must not swallow a text that is sent again after damage.
A fork's refusal could instead carry the hashes of the last 1,024 messages, which the inbox keeps anyway. The source could then find its own text among them.
Neither was built, since both break a promise. Two neighbouring hashes, or an `id`, let whoever seizes the conversation test guesses at a deleted text, unless its key is random. The inbox cannot keep the hashes for true old copies, since it does not know where a chain starts.

**Tried, and not kept.** A keyed text's hash left out the message before it. The old copy could then try each place up to the stream's end, and the inbox gave a receipt in the right one. The test passed, with no change at the inbox.
But a copy that first read its replies still delivered twice, since it then meets no fork. The walk also takes a connection for each place, and a text that an earlier release has left unfinished would get another hash, and so arrive twice.
What is left to try is that hash only for letters which are marked for it as they are queued, with a record of the places that the copy has passed without a receipt.

**The argument, checked** by a model that did not write it. It holds against those two designs for keys that can be guessed. It does not cover random keys, for which they are left to try, beside the marked letters.

## Found after the fix

A model that tested it on real processes found these. All are fixed.

| What it saw | Cause | Now | Test |
| --- | --- | --- | --- |
| "Saved" for an answer that never arrived. | The record was closed only before a reply was printed. A pager or a paused terminal can hold that up while a send is interrupted. | A print that takes 2 s closes it again. | `TestTheSameWordsAnswerAReplyWhosePrintingWasHeldUp` |
| The warning for good, though no send was interrupted. It took 8 s and 21 s of sends beside `replies`. | A finishing send frees its lock and then removes its blank note. A waiting reply wakes just then, and took it for dead. | A blank note is given a second to go. To remove it first would lengthen the untold instant. | `TestOnlyASendThatDiesInFinishLeavesANotice` |
| The same after a file was refused for quota. | Closing any record set the flag. | Only a lost part does, since an unfinished upload is still recognised. | `TestAnUploadThatFailedIsToldOnlyToASendOfThatFile` |
| "Nothing will arrive twice" from a stopped upload, whose text then did. | A reply had been read during it. | The advice says that it may. | `TestAFailedSendPromisesOnceOnlyIfNoReplyWasReadMeanwhile` |

A reply that a pipe or a file takes at once, and that is read later, counts as read when it is written.

## The warning goes to every send

After a `send --wait` that was stopped as it invites, and one reply, every later `send` warns. A limit in days or in sends was rejected, since a later repeat would go untold.

**Tried, and undone.** In f3be253c a closed record left one byte of each part's digest. Every true repeat still matched, and so did one other text in 256, where 40 of 40 other texts had been warned.
But whoever seized the conversation file could then rule out 255 of 256 wrong guesses at an interrupted text or file, for good. The manual allows such a test only while a `send` is unfinished, and a needless warning does a source less harm.
The holder of the file can do whatever the command can, so any narrowing of the warning leaks as much as it narrows.

**Seen since.** The script sources/power-cuts once had a whole `send` arrive twice, in 66 cuts, and passed its next run. That run's output was not kept, so 136 further cuts were aimed at the 30 ms after "Saved", with each exit status recorded.
Eight delivered twice, and each of those repeats was warned. Six fell between the erasing and the exit. In two the command had exited with 0 all the same, since a process that is already exiting ignores the stop signal and is not yet a zombie. The script does not look at that status, and runs it again.
None of the 127 cuts from before the erasing delivered twice.

## From a folder that has moved

A tester of files as people move them, a model, renamed the folder of an interrupted `send`, and ran the same command there. A saved file arrived again with no warning, since a file is known by its absolute path. The text arrived again too, which it did not in fde07fa.
Another file of the same name looks alike, and taking that for a repeat would leave its text unsent. So it still delivers again, but now says so: each part also has a digest of its file's name (`TestASendFromAFolderThatHasMovedIsToldOfADouble`).
At first a reply erased that digest, and the tester of this fix had a file arrive twice untold. It now stays for as long as the digest of the path does.

A record now also has a digest of each file's name, device, inode, size and times, so the very same files repeat a command from anywhere (`TestASendThatIsRepeatedFromAMovedFolder`). A reply erases those digests.
A copy, a move to another disk, a move of the file itself, which changes its `ctime`, and any move on Windows still deliver again, with the warning.

## After another command with the same file

The tester of the clients, a model, killed a `send` once the inbox had its file, sent that file with another text, and repeated the first command. The file arrived a third time, and the command said that it had not. fde07fa did not do that.
The second command had taken the upload's key from the first, and then dropped it because the upload was finished. It now only copies the key. Whichever comes first keeps it: the repeat as it starts, or the other command as it finds the upload unfinished (`TestADeadCommandKeepsItsUploadUntilAnotherCarriesItOn`).

A further 202 power cuts during `send` alone doubled nothing, so the two doubles in 61 that the script sources/power-cuts once showed are still untraced. So is one in 108 in the last rerun, on a busy machine.

A tester of these fixes, a model, moved the folder of a `send` that fde07fa had left unfinished. Its file doubled with no warning, since such a record has no digest of a name. It still doubles, but now says so (`TestASendThatVersion3LeftMayDoubleFromAnotherFolder`). The first form of that missed a `send` of files alone, as a further tester showed.

## A text that the first release left unfinished

The tester of upgrades, a model, killed a `send` of 8b727a2 once the inbox had its text, and before it had begun a file. The repeat with this release delivers the text again, and that with fde07fa did not.
The double stays, since two histories look alike. 8b727a2 wrote nothing before it sent a text. These were run on the real programs, each after a first message "hello", and each ends with an upgrade and `send yes`.

| History under 8b727a2 | Conversation file | Right | fde07fa | Now |
| --- | --- | --- | --- | --- |
| `send yes` is killed once the inbox has it. | As before that `send`, byte for byte | Once | Once | Twice, told |
| `send yes` succeeds, a question is read, and an older copy of the file is put back. | The same | Twice | Once, and "Saved" | Twice, told |
| `send yes` is killed once the inbox has it, and a question is read. | One more reply is taken, as if it had been read first | Twice | Once, and "Saved" | Twice, told |

So the rule by which fde07fa delivered once is the one by which it [lost an answer](saved-but-not-sent.md).

Those runs also showed two doubles that were not told: after `replies`, which fde07fa did not double, and after a `send` of another text. Either moves the file on past the text, so that its repeat meets no fork.
In a stream that the first release began, moving past a message that no record explains now sets the flag (`TestASendIsToldOfADoubleOnceATextOfVersion1IsPassedOver`), and both are told on the real programs.
A tester, a model, then showed that a record explains nothing: a later `send` that had timed out while the inbox was down had recorded its text in the same place, and the first release's text doubled untold.
The conversation keeps no text, so it cannot tell the two apart, and any message without a receipt now sets the flag. The test expected no warning in that history, and now expects one. The cost is that in a stream of the first release, a text that was interrupted after it had arrived can bring the warning for good. The next tester showed that a `send` which succeeds does so too, if `replies` sees its text before it has its receipt. So a text that is recorded in that place now only casts doubt, which its own receipt ends (`TestASendThatSucceedsBringsNoWarningOfADouble`).
The cost is the line of warning from each later `send` of such a conversation.

## An assurance beside the warning

"The files that it delivered are not delivered again" was false of a file whose folder had moved, and "the inbox has it once" of a text that an unrecognised run had delivered too. Each now claims only what holds for the run that is carried on: a file from the same path, and one text from those two runs.

## The double in the power cuts, traced

A copy of the script sources/power-cuts kept each run's output, the states of its threads and the folder before and after the cut. It had one double in 589 cuts.
That command had printed every "Saved", its record had left the conversation file, its note and its lock were still there, and one thread was waiting for the disk. After the cut the note was there but gave no record, and the repeat warned.
That fits the sync which blanks the note, the gap [at the exit](#what-remains), though the note's bytes were not kept. The script takes any double for a failure, told or not, and a busy disk makes that sync long.

## The test of a moved folder

With the search by `Anywhere` taken out of `repeated`, the case "delivers once" of `TestASendThatIsRepeatedFromAMovedFolder` fails, and so do `TestOnlyTheVeryFilesRepeatASendFromAnotherFolder` and `TestASendFollowsItsFileThroughChangesAndMoves`. They came with d1eb86b8, and had not been seen to fail before.

## A sealed repeat has another `id`

The model that listed the promises found this in the comment of `Letter.For`. Each sealing makes other bytes, so the inbox gives a keyed repeat a new `id`. The reporter's program knows it by its tag, but keeps no state, so only while the inbox holds the first copy.
`TestKnownBugSendRepeatsASealedLetter` shows it. A record of tags on each reporter's device would mend it, and has not been tried. It would be a trace of each deleted tip, and must not hide one that a source was asked to send again.
The source could instead remember its saved keys, as the outbox does, and not send again. That was not built. It would say "Saved" without a receipt, and leave on disk a way to test guesses at a sealed text, where `Send` promises to leave nothing.

## Files of one name, across the upgrade

The tester of upgrades, a model, gave a keyed letter to the page of cc7f4c5d, and again after the upgrade. Of two sealed files with one name, the second was shown twice. Of two equal unsealed ones with another between them, the second got a new `id`.
That release counted a file among its namesakes, or went by its place, and this one counts it among its twins, so that the order does not matter. Only a letter that is still in the outbox keeps the old rule.

No fix has been tried. A cancelled letter leaves no trace of its key, so the old rule would have to last for the whole conversation, and would again double a letter whose files come in another order. `TestKnownBugSendRepeatsANamesakeOfVersion5` shows the changed tag.

## Beside a page that nobody looks at

The tester of the source's programs, a model, left `open` running with no tab. It listed a reply, and the repeat of an interrupted `send` then delivered twice, with the warning, although nobody had seen that reply.
The record is closed before the handler, and the page shows a reply only later. To close it once the page says "seen" would let an answer that comes just before that pass for a repeat. No fix has been tried. `TestKnownBugSendRepeatsBesideAnUntendedPage` shows it.
