# Some failures are put down to the wrong cause

Status: partly fixed

**Found by** the model that listed the known bugs, in the journal and the manual.

**A late reset.** After an outage of over 24 s, a destination's reset read as a lost circuit, since the exit [had forgotten its farewell](bug-reset-blamed-on-exit.md).
An exit now keeps the farewell of a failure for eight minutes more. `TestAResetDuringALongOutageStillReadsAsAReset` was the expected failure.

**Cost.** Those records have a sixteenth as much memory as circuits do, and take no circuit's place. That is about 1,000 of them for a process of 64 MiB. Beyond it, the client's error says that the connection may have ended meanwhile.

**Still open.** An exit's firewall reads as a destination that is down, since the exit [cannot tell them apart](exits-own-faults.md). The next dial takes another exit. `TestKnownBugAnExitsFirewallReadsAsADeadDestination` shows it.
Asking a second exit first has not been tried. It would double the wait and the builds of every dial to a destination that really is down.
