# Planning moves

**The problem.** An inbox had a fixed list of machines. To grow or to replace a machine took a stop or an operator, and all three copies of a shard could be in one building.

## The planner keeps no state

`inbox/internal/store/plan` works out the next moves from the shards' rosters in each round. The map's wishes only break ties.
A planner that kept its wishes until they were done needed a rule for each way in which one goes stale: a newcomer that dies or fills its disk, a changed zone, a removal. It was not built.
Since a shard refuses any move that is unsafe, a stale plan costs only copying.

Balance lowers the sum of the squares of each machine's seats, plus twice that of its leads, so it ends. With a weight of one a leader would never move between two machines with equally many seats.
In the tests, 24 shards go from three machines to six in at most 40 moves, where 36 is the least, and each machine ends with 12 seats and 4 leads.
A seat keeps its place in the roster, and the first leads. So back on three machines the leads are only nearly even, since the last move of a shard has no choice.

The property test found one wrong guess: that a plan is stable at once. Wishes that an earlier view made can reorder the next round's choices, so the test demands that it comes to rest.

## Rules that differ from the first design

- **A disk over 80% full** still takes a copy if the whole inbox would fit there ten times. Otherwise a small inbox could neither grow nor heal on a large disk that has other uses.
- **Healing sends a machine four copies at once.** A move takes about 0.6 s however small its shard. With four machines and 24 empty shards, one at a time ended 3.7 to 4.2 s after `heal_after`, and four 1.9 to 2.1 s after it.
- **Two zones** are allowed on the way from one to three. Each change names one machine, so there was no other way.
- **A machine counts as gone** by most of the machines that answer, and not most of all. Machines that were added and never started would otherwise stop healing.

## Results

These are single runs on a shared machine, with the stores in memory. In the black-box check, 90 sources sent 600 messages a second and files to 12 shards, and nothing was lost.

| Event | Longest wait for a receipt, in three runs |
| --- | --- |
| Growing from three machines to six | 0.37 s, 0.67 s, 0.78 s |
| Shrinking to three | 0.57 s, 0.71 s, 0.91 s |
| A death, and healing | 2.4 s, 2.8 s, 2.5 s |
| A zone killed or cut off | 3.1 s, not played, 2.6 s |

An idle inbox that the sixth release had made grew to four machines in 11 s. With 1.05 GB stored, it had three copies again 11 s after a machine hung: 3 s until its links ended, 5 s of `heal_after`, and 3 s of copying.

## How a service finds the machines

The API has no TLS and listens on loopback, so by default a service could reach no other machine.

| Way | Why not, or why |
| --- | --- |
| The API on the sources' port | A leaked `api.token` would work from anywhere, through the network itself. |
| The reporters' port | It is off by default, and is meant to refuse `api.token`. |
| The peers' port, under `peers.key` | Chosen. It needs no setting, and whoever has that key could already read the store. |

To call each shard's leader exposes a service to every machine's failure, where its own machine had hidden them. So a `Remote` asks each machine for its routes once a second while it is in use.
It calls only those that have answered, and leaves one that is silent for 2 s while another answers. An upload that cannot seek stays with the service's own machine, since it could not be repeated.

## Sources go to their leader

A source that has stayed for two rounds is sent to its shard's leader. A prototype measured a sixth less CPU for files there, 13.4 s a GB against 15.7 s; this was not measured again.
Sending a source on at its hello would have delayed every first message by a round trip through its circuit.
The first rule gave a crowded leader's own sources away while strangers were still leaving it, which took 7,322 moves for 6,000 sources. Strangers now leave first, and it takes fewer than 6,060.

When a leader hangs, all its shards' sources now wait the 3 s that it takes them to sidestep. The longest wait for a paused leader in the black-box check was 3.16 s, and writes at the other machines resumed within 2.4 s.
The check had demanded a receipt in every crowded shard within 3 s, which assumed that a shard's sources are spread. It failed at 3.0 and 3.1 s, and now times a failed leader's own shards by those writes.

## A disk that fills during a move

A move now also [weighs the size of its copy](healing-by-seat.md).
A tester of moves, a model, filled a newcomer's disk while it copied. Its replica halted and kept the seat, so the shard had two copies until someone freed space.
A replica that has stopped on a full machine now moves like any planned one (`TestACopyThatAFullDiskHasStoppedMoves`). One that is still catching up stays, so a restart moves little.
That alone only passed the fault to the next shard, since the small disk was mostly free and still had no room to open a replica. So a disk with less than the store's default reserve counts as full too.

A machine that misses both its removal and a restore still erases nothing. The restored machines are another store to it, and to erase on such a word could destroy the only later copy.
With real processes, such a machine had no link and answered no call, whether the restore had kept the first list of peers or not, and also once a new machine had its number.
