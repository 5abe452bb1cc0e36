# A damaged `OPTIONS-*` kept the inbox from starting, and no file was named

Status: fixed

**Found by** the tester of the operator's tools, a model.

**Cause.** Pebble parses the last run's options to compare them with the present ones, and fails if it cannot.

**Fix.** The store removes such a file as it opens, once `WITNESS` has vouched for the rest. It holds no data, and Pebble writes a new one.

**Test.** `TestADamagedFileOfOptionsLosesNothing` failed before.
