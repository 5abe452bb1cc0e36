# A suspended command held up others past their timeout

Status: fixed

**Found by** a model, a tester, by reading the code. It was shown by a test, and not on the programs.

**How it showed.** If a command was suspended while it looked through the records of unfinished sends, every other `send` of the conversation waited without end, whatever its `--timeout`. So did a `replies` that had a reply to show beside an unfinished send.

**Cause.** `File.withDead` waited for its turn with no limit.

**Fix.** It waits as for the command's other turns: it says so after two seconds, and gives up after `--timeout`.
A limit on the whole of `Begin` would have been wrong, since that may rightly wait four seconds for a reply to be shown.

**Test.** `TestACommandGivesUpOnOneThatIsSuspendedAmongTheRecords`.

**The same at each write.** A command that was suspended in the middle of writing the file held others up for a minute at each write, whatever their timeout.
A call's write now waits no longer than the timeout, and says that another command is using the conversation. The writes that tidy up afterwards do not wait again.
`TestAllWritesTogetherWaitOneTimeoutForASuspendedWriter` fails without that, and `TestASendSaysThatAnotherCommandIsStuckInAWrite` runs the command.

**The other writes.** Starting, moving, locking and forgetting a conversation, and giving it new reporters, still waited a minute. They now keep its `Timeout` (`TestOpeningAndForgettingKeepTheTimeoutBesideASuspendedWriter`).
So did saving the entry or the consensus, or taking over a former state folder, and neither a dial nor a closing client could leave that wait. A dial now ends with its context. The wait is logged after two seconds, and from then on ends with the client (`TestASendKeepsItsTimeoutBesideACommandThatIsStuckInTheStateFolder`).
A command that has no timeout, such as `forget`, gives up after a minute.

**Cost.** A client that closes beside a suspended one does not save its entry's latest changes.
