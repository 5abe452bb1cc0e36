# A replica catches up with only what changed

## The problem

Erasing cuts every [replica's](replication.md) log, and a busy inbox erases every few seconds. So almost any absence of over 2 s cost a copy of the whole state, which was written beside the old one.
A test with real processes found two faults, both of which grew with the store. These times are for 1 GiB, on a tmpfs and loopback.

- A follower was paused for 3 s, and the leader was killed 0.3 s after it resumed. Writes stopped for 5.2 and 6.4 s, since the third replica first had to copy everything. Without erasing they stopped for 1.0 and 1.1 s.
- A value that was deleted during the copy stayed in the follower's old files for 3.7 to 4.4 s after `Reclaim`.

## The options

Only the last was built. The others lost by argument.

| Option | Why not |
| --- | --- |
| Keep the log for a replica that is away | It holds what was deleted, and grows without limit. |
| Compare hashes of ranges, as rsync does | Both sides read the whole store. |
| Keep a Merkle tree | Every write would read the old value, also while all is well. |
| List the changed keys | The list needs a limit, and past that a long absence costs every stored file. |
| **Keep a bounded set of the keys' prefixes** | |

Each replica notes the keys of the entries that it cuts and that a peer lacks, so nothing is spent while all keep up. Past 200,000 it shortens them all. Our keys suit that:
17 bytes name one body or stream, and eight still do, or 256 places in the log. Only at four or fewer does a prefix take in strangers, and then each table is sent in proportion to how much of it has changed.
A whole copy is the prefix of no bytes, so there is one mechanism. The set says from which entry it counts, and a receiver that lacks that entry refuses it. So an old disk gets everything.

## Wrong guesses

**That a follower must keep its old state until the new one is whole, or be a bad disk.** Votes rest only on its log. It lacks a committed entry, so it cannot lead, and nobody reads its state.
A snapshot is therefore written in place. If it is given up, each key has a value that it had at some committed entry, and entries do not depend on what they replace. So the log or another snapshot makes the state exact again.
That removed the second state and the room for it. Deletions are now passed on at once, so the receiver erases as promptly as the others.

It needed one more floor beside the guard's. If a store that has just grown loses its only whole copy, two partial ones have empty logs, and would have founded a store on them.

**That the set could stay in memory.** We wanted that because the keys of a deleted body's pieces show its size. But when all three machines stop under load, the first is behind the others' last cuts, and they forget its keys.
Each cut now saves the first eight bytes of each key. Those show how many bodies and which streams changed while a replica was away, and no size. A place from before format 6 is a time, and stays until the replica is back.

## Results

`BenchmarkReturn` has 512 MiB stored, changes 20,000 scattered keys while a follower is away, and pauses the leader as that returns. The runs alternated, on four cores of a busy machine. The election takes 1.0 to 1.4 s of each.

| | Time without a write, s |
| --- | --- |
| A whole copy | 3.05, 2.95, 3.21 |
| Only the changes | 1.42, 1.45, 1.45 |

The simulation has a second storm, with frequent erasing, hand-overs, and keys that share prefixes. We put in eleven mistakes, one at a time. At first two survived: a deletion left to the walk,
and a snapshot that the log has overtaken. Each now has a test of its own.

## What remains

- If the leader dies while a follower catches up, writes wait for that to end. After a long absence or a bad disk, that can be over 3 s.
- What was deleted while a replica was away leaves its files only once the walk has passed it.
- If the leader has changed meanwhile, the last entries that it had not seen committed stay in its log until the snapshot ends.
