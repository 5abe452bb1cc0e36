# A plain connection whose exit had died hung for minutes

Status: partly fixed

**Found by** a reading of the project's own changelog, which admits it. The connection ended after five minutes, or eight if it was idle, where the second release took 30 s.

**Cause.** A plain connection cannot change its exit, and the client took silence for the only sign of death. Silence must not end a circuit before its lease, since the exit may be paused or cut off.

**Fix.** A host that outlives the process says that its port is closed. A middle asks after 20 s of silence, and then tells the circuits what a restarted exit would (`internal/relay/vacancy.go`). Clients of the last release understand that word too.
The refusal must quote a random datagram, which rules out forgers off the path, and TCP must be reset, which rules out a firewall that rejects everything. Two middles' word of silence has long since given the exit up, so nobody gains a draw.

**A second case.** Data from the exit put off the lease even if the exit heard nothing. A one-way cut with a trickling destination so took 12 minutes to end. It now takes eight at most, after which that exit has forgotten the circuit anyway.

**Tests.** `TestAConnectionEndsSoonAfterItsExitsProcess` and `TestDataFromAnExitThatHearsNothingDoesNotPutOffTheEnd` fail without the fixes. `TestAFirewallThatRejectsDoesNotMakeAPortVacant` asks a real kernel.

**Cost.** A firewall that imitates a closed port in both ways for 20 s, or rejects only UDP, now ends the circuits of an exit that runs, with an error.

**Still open, and no fix is possible.** In one history the exit's host loses its power, and in another it is cut off for four minutes. No relay sees any difference until the second comes back, and its connections must still be open then.
`TestKnownBugDeadExitHangsMinutes` shows the first, and `TestNoSilenceShorterThanTheLeaseEndsACircuit` holds the second. A firewall that hides closed ports makes a dead process look the same.
An idle connection also learns of any death only when it renews its lease, within three minutes.
