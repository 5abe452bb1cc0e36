# `send` said "Saved" and delivered nothing

Status: fixed

**Found by** the testers of the clients, of the sources and of public bug reports (the scripts clients/01, clients/02, reports/03 and sources/07).
A later tester of the clients found one more case: an older copy of the conversation file, and the same words as were first sent since.

**Cause.** Three things let one command pass for another.

- A record named a text or a path, and had no owner. Any later command with the same words took it over, whether the first was running, long dead, or older than a reply.
- Two equal texts in one place of the stream have one hash, so the inbox took the second for a retry even without a record.
- Success was recorded by removing a note, which a power cut undid.

**Fix.** A record now names a command (a digest of its text and paths), which holds a lock while it lives. A run is a repeat only of a dead command with that digest, from the same round.
The round goes up on disk *before* a new reply is printed. Each text gets a random salt in its hash, which only its record holds, so equal texts fork and the second takes the next place.
A new command may carry on a dead one's large upload, and sends the file again if the inbox had finished it. The note is overwritten and synced before the exit.

**Tests.** `TestSavedMeansThatThisCommandDelivered` (all four cases fail on fde07fa), the property test `TestEachFinishedSendDeliversItsTextOnce`, which now also demands a message of its own for each success,
`TestAFinishedSendIsNeverRepeatedAfterAPowerCut` and `TestSendsThatVersion3LeftAreRepeatedUntilAReply`. The four scripts pass.

**What failed.** The first fix had every `send` connect and adopt the inbox's last position before it placed its text. That was sound, but cost a round trip and early data,
and reports/03 could no longer set up its case. The salt needs neither. A second version still connected first on a repeat, with the same effect on that script.
Keeping a command's own note out of the round was a wrong guess too: `send --wait`, killed after it had shown the reply, would have swallowed the answer.
A marker that a power cut is sure to destroy, such as one tied to the boot, was not built, since a stick that is pulled out loses writes without a new boot.

**Cost.** The conversation file is at version 4, which earlier releases cannot open. A command that differs from the interrupted one, by a file more or less, delivers its text again, and says so.
The gap of [send-repeats](send-repeats.md) has grown from a removal to a sync.

**Found in the fix.** A model that tested it on real processes found three faults, which are mended.

- 8b727a2 recorded no text, and relied on the equal hash that the salt removes. So its interrupted `send TEXT --file F`, run again with this release, delivered the text twice without a word.
  A command that carries on one of its uploads now repeats the text too (`TestATextOfVersion1IsRepeatedWithItsFiles`). With no upload to go by, `send` delivers again, and says so if the inbox's last message has the same text.
- If fde07fa was killed with a file in both its note and the conversation, one copy outlived the repeat, and swallowed the next `send` of that file (`TestAPartThatVersion3LeftTwiceIsRepeatedOnce`).
- A command that carried on another's upload did not record it as its own. Killed at the file's end and run again, it delivered the file twice (a case of `TestCommandsThatOverlap`).

A second model showed that the first of these guesses can be wrong. If 8b727a2 sent another text after the interrupted command, it kept no trace of the first, and the repeat delivers that again, as 8b727a2 itself would.
`send` then said that the inbox had it once. It now says in which case the text arrives twice (`TestATextOfVersion1IsRepeatedWithItsFiles`).
