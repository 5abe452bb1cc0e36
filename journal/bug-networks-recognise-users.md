# A network can sometimes recognise a user

Status: open

**Found by** the review of what the project's own journal and manual admit (K28, K29, K44).

**Cause.** After a relay or an inbox has stalled a circuit, the client turns to its second entry, and the pair names most users. A stall by the network leaves one bit for the next network. A NAT that changes unseen shows one port to two networks.

**Does it break a promise?** Yes: that a network learns only the first entry.

**Why it stays.** No fix was tried. A fallback is either lasting, and so recognisable, or changing, and so meets more entries. A client cannot notice a new NAT before it has sent through it.

**Test.** `TestKnownBugNetworksRecogniseUsers`.
