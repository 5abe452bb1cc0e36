# Machines that come and go

**The problem.** A machine's number was its place in `peers`, and its replicas were fixed as it started. [Moves](planning-moves.md) need hosts that follow a map.
All the numbers here are single runs of real processes, which shared four cores of a busy machine.

## Where the map lives

The first map is never written. Each machine works it out from `peers`, so an earlier release's inbox needs no migration, and a restore simply begins with a first map again. The price is that the first placement is a format.
Later maps are written to a row of the first shard by compare-and-set, and gossiped. Each machine keeps its copy in `peers.map`, outside the store, since an emptied machine must still find peers that `peers` has never named.
A machine's copy counts beside the row, so the map does not go back if the first shard does.

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| How does a removed machine, or one with an old map, learn? | Every call between machines begins with both ends' maps and rosters, and a machine without a link calls each second. Such a call makes no link. It also tells `status` the cause at both ends. | Members that call removed machines, whose addresses may be other people's by then. |
| Whose map is it, after a restore? | A map names the shards' origins and the restore's roll. A restored machine refuses any other. | A count of restores, by which one machine that was restored by mistake would overrule all the others. |
| Which machines is a restore for? | Those in `peers`. It refuses a list that is still the first, if the machines have changed. | The backup's map, which may be older than a removal, or each folder's, which may differ. |
| How much memory has a replica? | Its machine leaves room for twice the replicas that it has or should have. | Room for every shard, which gives 24 machines with 64 shards an eighth of their caches. |

A machine that comes to hold more than twice its share passes its budget for caches and logs until it restarts. With up to six machines that cannot happen.
Numbers are one byte in frames and tickets, and are never used again, so an inbox has 256 machines in its life.

## Results

An inbox that 81d37841 had founded was upgraded, and then changed under messages from 500 users. Every message arrived once and in order.

| Run | Time | Slowest receipt |
| --- | --- | --- |
| 24 shards, 1,500 messages a second, from three machines to six and back | 11 s, and 15 s | 0.64 s |
| The same with 64 shards, 1,000 a second and 4,096 open files | 29 s, and 23 s | 0.84 s |
| One of six killed, with `heal_after` at 5 s | Healed after 9 s | 2.4 s |
| One of four killed, which held 1.5 GB | Healed after 11.5 s | 2.3 s |

**Descriptors.** Each shard reserved 500, so 64 shards left 16 connections. They now share one cache of open tables, and leave 1,620 connections under a limit of 4,096. A machine with all 64 held 1,352 descriptors, with its connections.

**A zone that hangs.** Two of six machines were frozen. The shards had leaders after 2.4 s, but the slowest receipt took 7 s. Our first guess, that the leases had grown under load, was wrong.
Sources gave up on one frozen machine after 3 s, and then spent 4 s on the other.

| Change, each on top of the last | Slowest receipt in a steady inbox | While streams are being moved |
| --- | --- | --- |
| None | not run | 7.1 s, 7.1 s |
| A welcome names a machine of each other zone first | 3.1 s | not run |
| No stream is sent to a machine that has missed a beat | not run | 7.1 s, 7.1 s, 7.0 s |
| *Moved* also names spares outside its destination's zone | not run | 3.2 s, 3.3 s, 3.1 s |

The second change alone does not lower the worst case, but shortens the time in which streams are sent to a hung machine from 2.25 s to 0.6 s. With the zone killed instead, the slowest receipt took 2.5 s before any change.

## Reading a disk that has lost its seat

The recipe for a disk that has what the others lack ran three copies of it as spare peers. A retired replica never serves again, so that could no longer work. `backup --stopped` and an ordinary restore replace it.

## Removed machines that come back together

A removed machine learns of its removal from any machine that it calls. The tester of moves grew an inbox from three machines to six, removed the first three, and started those from snapshots of their whole disks, taken before the growth.
They knew only each other, had no evidence of going back, and served as a second inbox. New sources that dialled them got receipts, and a running service sent them replies. Both were lost.

`GET machines` now names the removed machines, and a `Remote` sends no call to one that a serving machine names. The same run then lost no reply.
Sources that dial such machines still get their receipts, so the manual says never to start removed machines together.
The other way was to have the members call each removed address for good. That would only shorten the time in which the three serve, and the address may be a stranger's by then. It was not built.
