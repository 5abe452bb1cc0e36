# A repeated `send` can deliver twice

Status: open, and no fix is possible. The source is now told, but for the last instant.

**Found by** the project's own measurement (K5) and the manual (K6, the script sources/k6).

**After a reply.** `send --wait yes` is stopped, a reply is read, and `send yes` is run. That is step for step the history in which the second "yes" answers the reply.
No rule can deliver once in the first case and twice in the second. A duplicate shows and a loss does not, so it delivers.

**At the exit.** The caller learns of success from the exit status, and no process can change its disk and exit in one step. If the record outlives the exit, the next equal message is lost.
If it does not, a kill between the two leaves a command that looks unfinished and has no record.

**What was done.** In both cases the next `send` now says that something may arrive twice. A reply leaves a flag in the conversation, and a kill during the last sync leaves a note of zeros. Neither allows a guess at the text.
A kill between the note's removal and the exit goes untold.

**What failed.** Two later testers ran several commands at once on busy machines, and got untold repeats from 2 of 288 and 6 of 647 kills. Two causes were found by reading: the first `send` to come used up the warning,
and the program waited for its signal handlers after the removal. The note of zeros now warns every `send` for an hour, and that wait is gone. The rates were not measured again.

**Cost.** The erasing must outlast a power cut ([saved-but-not-sent](bug-saved-but-not-sent.md)), so the gap is now one sync long. Of 298 sends that were killed within 20 ms of "Saved", 3 came twice. That was on a machine with a load of 160, where most kills come before the gap, so it does not compare with the earlier 1 of 302.

**Test.** `TestKnownBugSendRepeats` shows the first case, and `go test ./cmd/lanternpost -v -run KillsAround -kills 300` measures the second.

**How often it matters.** The load script of the clients kills commands at random while a service answers every message and another command reads the replies. Its check, which passed on fde07fa, found 44 repeats and nothing missing in a run of 100 s.
They fit the first case, since there a reply is nearly always read between a kill and its repeat. The earlier rule avoided them only by also swallowing true answers.
