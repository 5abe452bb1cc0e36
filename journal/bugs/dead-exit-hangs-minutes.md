# A plain connection whose exit had died hung for minutes

Status: partly fixed

**Found by** a reading of the project's own changelog, which admits it. The connection ended after five minutes, or eight if it was idle, where the second release took 30 s.

**Cause.** A plain connection cannot change its exit, and the client took silence for the only sign of death. Silence must not end a circuit before its lease, since the exit may be paused or cut off.

**A fix that was undone.** A middle asked the host of an exit that had been silent for 20 s whether its port was closed, and then told the circuits what a restarted exit would. It wanted both an ICMP error for UDP and a reset for TCP.
The model that tried that fix, with the script break-client/01, had a running exit lose its connections after 21 s in three ways: a firewall that rejects UDP, one that rejects everything and resets TCP, and another host that had the exit's address for a while.
The third release carried all three through a cut of 50 s. A TCP listener on exits would mend only the first, since the other two give a dead exit's answers.
The old bug only delays an error. The new one ended connections that would have lived, and broke the promise about silences.

**A second case.** Data from the exit put off the lease even if the exit heard nothing. A one-way cut with a trickling destination so took 12 minutes to end. It now takes eight at most, after which that exit has forgotten the circuit anyway.

**Tests.** `TestDataFromAnExitThatHearsNothingDoesNotPutOffTheEnd` fails without that fix. `TestACircuitOutlivesAClosedPortInFrontOfItsExit` fails with the fix that was undone.

**Still open.** In one history the exit's host loses its power, and in another it is cut off for four minutes. No relay sees any difference until the second comes back, and its connections must still be open then. So no fix is possible for a dead host.
`TestKnownBugDeadExitHangsMinutes` shows the first, and `TestNoSilenceShorterThanTheLeaseEndsACircuit` holds the second. An idle connection also learns of any death only when it renews its lease, within three minutes.

**No other proof of death.** An exit that is restarted already disowns its old circuits, which ends them as soon as they are used. That leaves a process that dies and stays dead.
Its kernel sends a FIN on its TCP connections, but a middle holds none to an exit, and one held for this alone would prove nothing. A port forwarder that is restarted in front of a running exit sends the same FIN and closes the same port,
which is the history that `TestACircuitOutlivesAClosedPortInFrontOfItsExit` holds. Anyone on the path can also forge a FIN. Only a sealed word is proof, and a dead process seals none. This is an argument, and was not tried in code.

**A word from a restarted exit, looked at again.** It adds nothing to what exists. That exit answers a repair with Expired, which each middle seals, and the circuit ends once no leg is joined and most middles say so. No one relay can forge that, and the circuit's end draws no new exit.
An exit could also tell its middles as it starts, to spare an idle connection its wait of up to three minutes. But it has forgotten who they were, and an idle connection is not kept waiting. A watchdog that speaks for a dead process would need its keys, and the same supervisor may as well restart it.
