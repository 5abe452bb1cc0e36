# One wrong bit in a long log named no file

Status: fixed

**Found by** the tester of the operator's tools, a model, on the real programs.

**How it showed.** The inbox did not start, and said only `pebble/record: invalid chunk`. The manual's steps need the file and a length, so they could not be followed.

**Cause.** Pebble wraps its error if a single bit explains a wrong checksum, and `record.IsInvalidRecord` compares with `==`. The logs of the tests were too short to show it.

**Fix.** The witness also matches the wrapped error.

**Test.** `TestOneWrongBitInALongLogIsNamed`. The tester's script passes too.
