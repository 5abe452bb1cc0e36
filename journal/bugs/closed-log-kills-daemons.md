# A daemon died when its log's reader went

Status: fixed

**Found by** the tester who tried public bug reports (the script reports/08).

**Cause.** Go ends a program whose standard error is a closed pipe, unless it ignores SIGPIPE.

**Fix.** The relay, the authority, the inbox and the proxy ignore that signal. Commands that print keep it, so that they stop when their reader does.

**Test.** `TestADaemonOutlivesTheReaderOfItsLog`, whose inbox never answers on fde07fa. The script passes.

**Cost.** None.
