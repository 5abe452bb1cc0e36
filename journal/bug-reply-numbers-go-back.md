# Replies' numbers can go back after a failed handler and a restore

Status: partly fixed

**Found by** the tester who checked a record of requests, a model.

**How it showed.** A handler failed on reply 24, and a restore took that reply. The service posted another, and then the first again. They came as 25 and 24, so an app that skips all up to its highest `Number` missed one.

**Cause.** A reply kept the number under which a handler had had it, since a handler that fails or is killed may have stored it all the same.

**Fix.** A handler's error is taken at its word: the reply is not stored, and its number is given back. Each call has a claim of its own, so a failure frees no number under which another call, or one that was killed, may have stored the reply.

**Tests.** `TestNumbersGoOnInOrderIfARestoreTakesAReplyThatWasNotStored` failed before. `TestAFailedHandlerFreesNoNumberUnderWhichAnotherHasStoredTheReply` holds the limit.

**Cost.** A failed handler takes one more write. An app that stores a reply and then returns an error can get another under that number, after a restore.

**Second fix.** The check of the clients' record still had one gap, in a run with four restores. The app had been killed 0.3 s after a reply, and got no other before the restore. A claim shows from its renaming on, and several syncs follow that before the handler runs.
An empty token file now says that a claim is unused, and is removed as the last step before the handler. A call that would skip the number takes the token, and frees the number. A call that was only paused then misses its token, and starts again.
The removal cannot be synced without opening the same window, so a token counts only until the machine restarts. That takes Linux's boot ID.
`TestAKillWhileANumberIsBeingStoredLeavesNoGap` failed before, and `TestASkippedNumberIsFreedOnlyIfNoCommandHasUsedIt` holds the limits. It costs one file's making and removal for each reply.

**Third fix.** The model that worked on this bug read that a failed handler kept its number if the next write failed too, as on a full disk. It now puts its token back, which takes no block of the disk. `TestAFailedHandlersNumberIsFreedThoughTheFileCannotBeWritten` failed without that.
On Apple's systems, `kern.bootsessionuuid` now serves as the boot ID. That is compiled, but has not been run. Where it is refused, there are no tokens, as before.

**What stays.** A kill in the handler leaves the same files whether or not the reply was stored. So does a power cut just before it, or a kill then where there is no boot ID. `TestKnownBugReplyNumbersGoBack` shows it. Once a restore has taken that reply, each choice is wrong in one of the two histories.

| Choice | Wrong if |
| --- | --- |
| Give 24 to the other reply. | The app had stored the first, and now drops or overwrites one. |
| Hold the other back. | The first never comes again. |
| Give the first a new number. | The app had stored it, and now [has it twice](bug-replies-repeat.md). |
| Keep 24 for the first, as now. | The app had not stored it. It sees a gap, but loses nothing if it keeps each reply under its number. |

**The argument, checked** by a model that did not write it. It holds for each of those ways after a kill in the handler, or a power cut. On Windows and the BSDs it does not cover a kill before the handler: their own sign of a restart could stand in for the boot ID, which is left to try.
