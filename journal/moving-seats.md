# Moving a seat to another machine

**Problem.** An inbox could not grow, or replace a dead machine, without stopping. Raft's own changes of membership do not fit, since the [guard](replication.md) and the [pairs](gaps-and-pairs.md) assume exactly two peers.
So a shard keeps three Raft IDs, its *seats*, and a *roster* says which machine has each. A move is the likeliest way to lose data, so its rules were searched in a model first.

## The rules

They are M1 to M5 in `move.go` and `roster.go`. A first design came before leases and pairs, and the search changed it in these ways.

| First design | Now | Why |
| --- | --- | --- |
| Any leader proposes a move, and sends the leaver nothing more. | Only a pair without the leaver does. A leaver that runs is asked to step aside. | A commit waits until all three have heard of it, so no other move could commit. Healing and planned moves are now one path. |
| Nothing more was needed for an election. | The leaver steps aside whenever the longest log is moving it. | If the pair ends with the move on one disk, that replica may not ask for the leaver's vote, and the others' logs are too short. |
| | It does so even if a stayer does not count, and for no shorter log. | One stayer is below its floor just then. With two leaders' different moves, both leavers would step aside. |
| Taking a roster starts everything anew. | A pair of the two stayers is kept. Any other replica goes out. | Otherwise a dead or full newcomer stops the shard. |
| A token remembers that the stayers have met. | The log does, and any greeting passes it on. | It is a fact about the past, so a reboot need not forget it. |
| The seat's passes are forgotten. | They are kept. | The newcomer is then just an empty disk, which needs no new code. |

A roster is taken as its entry is applied. Taking it at the commit was a wrong first guess: that happens deep inside other calls, which then went on with the leaver's frame.

## The model

`lab/movemodel` searches every state within some bounds of terms, entries and moves. Leases, pairs and successive faults are unlimited, and a removed machine may return with any disk of the roster under which it was removed.
It checks that no commit is lost, that no read is stale, that all three can always commit again, and that a pair can finish moving a dead third. Its tests take a few seconds, and 24 mutants of these rules fail.

| Faults | Terms, entries, moves | Left out | States |
| --- | --- | --- | --- |
| Old and empty disks | 2, 2, 2 | | 14,929,294 |
| Going back with memory | 2, 2, 2 | | 21,523,054 |
| Disks, and the operator's word | 2, 2, 2 | Late answers | 13,135,356 |
| Disks, from the first move on | 3, 3, 2 | Late answers, entries between the moves | 183,572,448 |
| Memory, from the first move on | 3, 3, 2 | The same | 134,601,730 |

All held, with [hearing](slow-third.md), in 23 minutes on three cores. In the model of 4defa9625, the first three searches had vouching in its place, and 60 to 155 million states. The counts vary a little from run to run. With entries between the moves, the fourth search was given up at 198 million states and 31 GB. Choosing a bad disk only when it is first used made a search about five times smaller.
The model has no late requests, snapshots in pieces, passes or clocks. The simulation has those, with the real `RawNode`. That a stayer without its pair goes out is slack: no search needed it.

## What they found in the older rules

Each needs a machine that goes back with its memory, and each now has a test.

- A replica that came in after its lease had ended kept its old term. It could commit in that term with one that had gone back, and a later term's entry then outranked those commits.
- A leader kept a follower's hearing from before their pair. It could confirm a write that only its own disk had.
- A leader that went back in mid-snapshot sent new pieces under old numbers, and the receiver's state was wrong for good. One storm in 1,300 found this. Each piece now has a checksum of those before it.

## What is not borne

- Unless the leaver [hands its seat over](successions.md), as one that runs now does, a stayer may die between a move's proposal and the newcomer's first answers. The shard then waits for it, or for `inbox resume --without`. If the move had not been committed, that stayer must be replaced in place.
- A removed machine's disk from before an earlier move counts as the shard's one bad disk, until gossip retires it. So does a stayer that the operator gave up before it had the roster.
- A machine that goes back with its memory is safe only as the one fault, until all three are current. A crash between hearing of an entry and syncing it is such a fault, and so is a replica that the operator has given up.
