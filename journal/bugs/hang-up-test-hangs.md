# The test of a hang-up hung under `nohup`

Status: fixed

**Found by** a run of the tests under `nohup`.

**How it showed.** `TestAHangUpLetsACommandTidyUp` never ended.

**Cause.** Its child inherited the ignored signal, and rightly went on ignoring it.

**Fix.** The test catches the signal while it starts the child, which therefore gets the default.

**Test.** It timed out under `nohup` before, and now passes there.

**Cost.** None.
