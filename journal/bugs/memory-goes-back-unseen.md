# A replica that goes back with its memory can pass, if no peer within reach has heard it since

Status: fixed

**Found by** the model that added [passes](stale-token-passes-an-old-disk.md), as the case that they leave.

**How it shows.** One replica is away. A second is saved with its memory, and then confirms a write with the third. The third fails, the second is put back, and the first returns. Those two go on without the write.
Likewise, a peer that reboots forgets its passes. If two processes run under one name, and each reaches only one peer, it could then take the earlier for the real one.

**One peer reboots.** A replica that has rebooted must hear both peers anyway, so it now compares them. Each says which pass it holds from the other, and which it has given. It does not join while one has given less than the other holds, and `status` says why.
Keeping the passes on disk would have cost a sync for each, and a new format of the log.

**Both peers reboot.** Neither then holds a pass to compare. So a replica now joins no running process while the third waits and holds no pass from that place. Reports say when it gets one, and the comparison above then decides.

**Going back.** Neither of the two has stored anything from after the saving, so this was first thought to be beyond mending. A model that checked that argument saw that the saved machine's uptime falls behind its peer's.
Every frame now has its sender's uptime, and each replica keeps its closest comparison with the token. One that has fallen behind by 2 s, and a thousandth of the time since that comparison, waits for both peers as after a reboot.
The comparison uses an echo, so a paused process or a late frame cannot make a gap. Greetings alone would not do, since a process that goes on from its memory still has its links.
This has been tried only in the simulation, and not on virtual machines.

**What stayed at first.** A machine passes if its uptime runs on through the restore, or goes back by less than that allowance, which is 88 s if the peer has been away for a day. So does one whose peer was suspended for as long.
The two then have the bytes and the clocks that they would have if nothing had been saved meanwhile and the third had died, and then they must go on.

**The last fix.** That argument held only while any two replicas could decide. Now all three take part, or two that have waited out the third's lease: see [gaps and pairs](../gaps-and-pairs.md). The comparison of uptimes has gone.

**Test.** `TestAMachineThatGoesBackWithItsMemoryLosesNothing`, `TestSimulatedStormsInWhichMachinesGoBackWithTheirMemory`, and those in `core/second_process_test.go`.

**Cost of the first fixes.** Sixteen bytes in every frame, eight more in a greeting and sixteen in a report, and a reading of the clock as each is sent and received.
A shard waits if one machine is suspended for over 2 s while another is dead, or if two reboot and one of those cannot reach the third. A leader that is suspended for so long always loses the lead.
