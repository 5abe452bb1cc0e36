# A page waited ever longer after each broken connection

Status: fixed

**Found by** the tester of the source's fixes, a model, in one run and by reading.

**How it showed.** Thirty seconds after a second restore, three pages of four still showed lost letters as saved.

**Cause.** The pause before another try doubled up to a minute, and only a success set it back. Following replies never ends with one.

**Fix.** A try that has lasted a minute sets it back too. Failures that come closer together still lengthen it, and we did not repeat the run.

**Test.** `TestAJobThatHasWorkedForLongIsSoonTriedAgain`, which fails without the fix.

**Cost.** A call that takes over a minute to fail is tried again after a second.
