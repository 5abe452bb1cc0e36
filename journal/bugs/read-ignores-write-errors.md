# `inbox read` and `follow` ignored a full disk

Status: fixed

**Found by** the tester of public bug reports (the script reports/06). `read` wrote nothing and exited with 0.

**Cause.** The errors of `fmt.Printf` were dropped.

**Fix.** Every `inbox` command fails when it cannot write a line. `reply` then prints its key, since the reply is saved.

**Test.** `TestAReportersCommandFailsIfItsOutputDoes` fails on fde07fa, where the commands exit with 0, and `follow` and `events` run on.

**Cost.** None.
