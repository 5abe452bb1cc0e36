# With a new `peers.key`, the manual's restart did not end

Status: fixed

**Found by** the tester of sealed tips, a model. After the steps for a stolen disk, the first machine to restart could reach neither of the others, and the wait for all to be current went on for good.

**Cause.** A process read the key only as it started.

**Fix.** It reads the file every second, and opens new connections with what it finds. We first had the manual stop all the machines together, which would have cost an outage.

**Test.** `TestMachinesWithANewPeersKeyRestartOneAtATime`.

**Cost.** One small read a second.
