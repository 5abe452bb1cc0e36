# An authority opened a damaged checkpoint

Status: fixed

**Found by** the tester of the operator's tools, a model, by reading.

**How it showed.** With the state in `checkpoint.json` changed, the log opened and went on from the wrong state.

**Cause.** Signatures cover the file's block, but not the states before it.

**Fix.** The file has their digests, and one that does not match is refused by name. A file without them still opens, and an earlier release passes over them.

**Test.** `TestADamagedStateIsNotOpened` failed before.
