# A power cut swallowed the warning of a loss

Status: fixed

**Found by** a model that tested clients under power cuts. `replies >>out 2>>err` warned that a restore had taken a message. After the cut the warning was not in the file, and it never came again.

**Cause.** A loss counts as told once the output is synced, but the warning goes to standard error, which was not.

**Fix.** Both are synced.

**Cost.** One more sync, if standard error is a file.

**Test.** `TestOutputAndWarningsAreBothSynced`.
