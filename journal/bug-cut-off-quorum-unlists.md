# A quorum that is cut off with some relays unlists the others

Status: open, no fix is possible

**Found by** the work on [outage-unlists-everyone](bug-outage-unlists-everyone.md), as a lead. A test confirmed it: three of four authorities heard each other and one relay on another machine, and listed 1 of 12 running relays.

**Why no fix is possible.** In one history, the other relays and the fourth authority have died. In the other, they are beyond a cut. The quorum hears the same in both, and in the first it must unlist them, or clients would keep drawing dead relays.
A quorum that hears no relay on another machine unlists none.

**Way round it.** Host no quorum of the authorities with one provider. The relays are listed again at the first vote after the cut.

**Test.** `TestKnownBugCutOffQuorumUnlists`.
