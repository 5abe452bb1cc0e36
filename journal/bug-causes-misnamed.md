# Some failures are put down to the wrong cause

Status: open

**Found by** the model that listed the known bugs, in the journal and the manual.

| How it shows | Cause | Fix left to try |
| --- | --- | --- |
| After an outage of over 24 s, a destination's reset reads as a lost circuit. | The exit [has forgotten its farewell](bug-reset-blamed-on-exit.md). | Keep a smaller record for a whole lease. |
| An exit's firewall reads as a destination that is down. | The exit [cannot tell them apart](exits-own-faults.md). | Ask a second exit first. |

None has been tried.

**Test.** `TestKnownBugALateResetReadsAsALostCircuit` shows the first. The other has no test.
