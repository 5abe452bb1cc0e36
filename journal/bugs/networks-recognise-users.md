# A network can sometimes recognise a user

Status: open, no fix is possible

**Found by** the review of what the project's own journal and manual admit (K28, K29, K44).

**Cause.** After a relay or an inbox has stalled a circuit, the client turns to its second entry, and the pair names most users. A stall by the network leaves one bit for the next network. A NAT that changes unseen shows one port to two networks.

**Does it break a promise?** Yes: that a network learns only the first entry.

**Why it stays.** Each case has a twin that looks the same to the client, and needs the opposite.

| Case | Its twin | What a change would give away |
| --- | --- | --- |
| An exit or an inbox stalls a circuit, and the second entry is shown. | The first entry stalls it. | To stay would let that entry hold its users. To use stand-ins would let any exit lead a user through eight more entries, which `TestAStallBeyondTheUsersNetworkDrawsNoStandIn` forbids. |
| A network stalls a circuit, and the next run begins at a stand-in. | The first entry stalls it, and feigns a bad line. | To forget at a restart would give that entry a new draw in every short run, and not in one of nine. |
| A NAT changes unseen. | Nothing changes. | Only a new port for each packet would help, and the link's id would still be the same. |

**An attempt in code.** We showed the second entry only when the first is leaving, and used stand-ins after every stall. The test below still failed, for a reason that we did not trace, and the change was undone:
an inbox also led users to a third entry in `TestASearchingInboxMovesNobodyFromTheirEntries` and `TestInboxCannotMakeASourceLeaveItsEntries`.

**Test.** `TestKnownBugNetworksRecogniseUsers`.

**A first entry that shrinks** also shows the second, for at most 7% of the users in 60 days (`TestKnownBugAShrunkenEntryShowsTheSecond`). A flood or a false claim looks like a line that has really shrunk. This part could be ended by giving up [shedding](../shedding.md), which would leave such entries overfull.
