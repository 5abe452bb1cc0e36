# One failed measurement of free space halted a replica

Status: fixed

**Found by** a review of the replicated store by a model, and then shown in the simulator.

**Cause.** The measurement, made four times a second, ran as a job whose failure counts as a failed write.

**Fix.** The last figure stands. Only 20 failures in a row halt the replica, and the error names them.

**Test.** `TestOnlyALastingFailureToMeasureTheDiskHaltsAReplica`.

**Cost.** The figure can be five seconds old.
