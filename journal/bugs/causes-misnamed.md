# Some failures are put down to the wrong cause

Status: fixed

**Found by** the model that listed the known bugs, in the journal and the manual.

**A late reset.** After an outage of over 24 s, a destination's reset read as a lost circuit, since the exit [had forgotten its farewell](reset-blamed-on-exit.md).
An exit now keeps the farewell of a failure for eight minutes more. `TestAResetDuringALongOutageStillReadsAsAReset` was the expected failure.

**Cost.** Those records have a sixteenth as much memory as circuits do, and take no circuit's place. That is about 1,000 of them for a process of 64 MiB. Beyond it, the client's error says that the connection may have ended meanwhile.

**An exit's firewall** read as a destination that is down, since the exit [cannot tell them apart](../exits-own-faults.md). A plain dial now starts again through the term's next exit, and believes only the second such word.
The tests are `TestAnExitsFirewallDoesNotReadAsADeadDestination` and `TestEachDialToADeadDestinationAsksTwoExitsAtMost`.

**Its cost.** A dial to a destination that really is down takes two builds, is seen by two exits, and waits twice as long, which is 40 s if nothing answers. The rules for draws are unchanged.

**Two firewalls in a row** still read as a dead destination. A refusal by a firewall is, packet for packet, one by the destination. Only the word of every exit would prove a destination down, and any destination could then lead its users through all the exits by refusing them.
We first kept that open, and its expected failure demanded a third exit. But the fault was in the claim, since no client can know the cause.

**Fix.** The error names only what was seen. `ErrUnreachable` became `ErrExitsCannotConnect`, which says how many different exits tried, and that the fault may be theirs.
`TestAFailedDialSaysHowManyExitsTriedAndNamesNoCause` replaces the expected failure. The cost is a renamed error.
