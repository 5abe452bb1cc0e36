# A user's network could pick out the second entry

Status: fixed

**Found by** the privacy tester, a model, in two ways.

**By delay** (the script privacy/03). A slow spell stretched the link's timer. The network then held a request for 1.35 s, and let it go together with the ping that was to clear the network.
That ping showed only that the entry had the request by then. Now the wait for doubt counts from the answer to one ping, and a second must be answered at its end (`entries_proof.go`).
A stall is stored as proved only with that proof, or if the path is working and the fault lies beyond the exit. A link whose timer could hide 0.6 s is not sound.

**By blocking** (the script privacy/08). An entry that was asked for a consensus got the user's lasting link if it was any of the user's own, and so was called for 60 s and not 7.
Now only the first entry, and those that carry circuits, get the lasting link.

**Tests.** `TestAnUnevenLineIsNotShownTheSecondEntry` and `TestTheSecondEntryIsAskedForAConsensusLikeAnyOther` fail without the fixes.

**Cost.** A circuit that its first entry stalls moves about 0.4 s and two round trips later, and a late answer costs a ping. A dead entry costs no more than before.
Users on very uneven lines meet stand-ins where they met their second entry.
