# A message from a longer time step held up the retention

Status: fixed

**Found by** the tester of an inbox's upkeep, a model.

**How it showed.** After `time_step` went from a day to a second, messages outstayed a retention of 10 s, behind one that had been saved before the change.

**Cause.** A sweep stopped at the log's first entry that was not due. Once the step has been shortened, the steps' ends are out of order.

**Fix.** A sweep stops at the first entry whose step began within the retention, since nothing after that can be due. Each entry is still deleted only by its own step's end.
Passing over only steps longer than the present one would have failed once the step was made longer again.

**Tests.** `TestEachMessageGoesAtItsOwnTimeHoweverTheStepChanges` fails without the fix. `TestSweepsPassOverAStepsMessagesOnlyOnce` holds the cost.

**Cost.** A process reads each entry once more. While a longer step is being passed over, every sweep reads the entries of one shorter step again.
