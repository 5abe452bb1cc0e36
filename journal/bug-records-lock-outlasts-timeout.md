# A suspended command held up others past their timeout

Status: partly fixed

**Found by** a model, a tester, by reading the code. It was shown by a test, and not on the programs.

**How it showed.** If a command was suspended while it looked through the records of unfinished sends, every other `send` of the conversation waited without end, whatever its `--timeout`. So did a `replies` that had a reply to show beside an unfinished send.

**Cause.** `File.withDead` waited for its turn with no limit.

**Fix.** It waits as for the command's other turns: it says so after two seconds, and gives up after `--timeout`.
A limit on the whole of `Begin` would have been wrong, since that may rightly wait four seconds for a reply to be shown.

**Test.** `TestACommandGivesUpOnOneThatIsSuspendedAmongTheRecords`.

**The same at each write.** A command that was suspended in the middle of writing the file held others up for a minute at each write, whatever their timeout.
A call's write now waits no longer than the timeout, and says that another command is using the conversation. The writes that tidy up afterwards do not wait again.
`TestAllWritesTogetherWaitOneTimeoutForASuspendedWriter` fails without that, and `TestASendSaysThatAnotherCommandIsStuckInAWrite` runs the command.

**What remains.** Other writes still wait for up to a minute each: those to the state folder (`TestKnownBugStateLockOutlastsTimeout`), those with which `OpenConversation` starts, moves or locks a conversation or gives it new reporters, and erasing. No fix has been tried for them.
