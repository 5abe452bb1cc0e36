# Writing large bodies once, and one sync a commit

## The problem

An inbox spent 7 to 8 s of CPU on each GB of uploads, half of it in Pebble, which wrote every byte about three times. Receiving a GB and writing it in synced runs
takes 1.3 s. Each commit also made two syncs, so that a damaged last record could be told from a torn one.

## Where the bodies go

The pieces of bodies stay ordinary rows of `kv.DB`, so the store's rules, PostgreSQL, Raft and the backups know nothing of this. The embedded store puts their bytes in `PIECES`, a file of
16 KiB slots. Pebble keeps each piece's slots and checksum, and whatever fills no slot. Earlier releases' pieces stay in Pebble until they are deleted. We built none of the other options.

| Option | Why not |
| --- | --- |
| Pebble's value separation | The bytes still pass through its log. [An earlier trial](inbox-store.md#what-a-lightly-loaded-inbox-costs) saved under a tenth, and could not erase promptly. |
| A file for each body | Its times date the upload exactly, and it needs syncs of its own and of the folder. |
| Segments that are appended to | Their times date large uploads. Erasing either rewrites them, or punches holes that show the deleted sizes. |

A slot is synced before the log that names it is written, and is used again only once its deletion is synced. New pieces take the lowest free slots. Reclaiming moves the last pieces into
the gaps and cuts off the end, which writes at most as much as was deleted. A crash's orphans are simply free slots. The order of what is left can still hint at the size of a gap that was filled.

## One sync

This has been [taken back](bugs/dropped-write-looks-torn.md): every commit syncs `WITNESS` again.

A log is now written over filler that was synced ahead of it. A power cut leaves each sector new or as it was, so a torn record shows filler and a damaged one does not. `WITNESS` has the filler's end,
which shows a log that was cut short. It is still written after each commit, but only about one in fifty waits for its sync. A timer syncs it within 100 ms of the others, since a write that the disk has confirmed and dropped shows filler too. Leaving it unsynced without filler [had lost messages](bugs/damage-opens-silently.md).

A test of every alignment found a record with one byte in its first sector, which a wrong bit turned into filler. So a write with fewer than four bytes in its first or last sector syncs the witness too.

**What stays.** A commit with pieces syncs their file first, so it makes two. If a disk drops a write that it has confirmed, and the power fails within those 100 ms and one sync, or the disk drops the witness too, that passes for a torn write. The sources are then told of the loss.
A disk that garbles a sector as its power fails is taken for damaged.

## What it gains

`bench/inbox/cost.sh files` made these, in three alternating runs on a quiet virtual machine with 32 cores. Files have a median of 1 MB, and come at 100 MB a second, unless the row says otherwise.
The later figures still had the staging of the next table, and also a new protocol for transfers. Three peers (`PEERS=3`) shared one disk, and their figures are sums.

| Load | CPU seconds a GB before | After | Bytes written a byte |
| --- | --- | --- | --- |
| Four uploads of 16 MB at full speed | 9.7, 8.5, 6.9 | 3.8, 3.9, 3.8 | 2.9, then 1.02 |
| Uploads | 8.2, 8.2, 8.6 | 5.8, 4.6, 5.8 | 2.4, then 1.04 |
| The same, read and deleted through the API | 7.6, 7.9, 7.3 | 7.9, 6.5, 6.0 | 1.2, then 1.08 |
| Reply files | 8.8, 9.1, 9.3 | 4.5, 4.7, 3.9 | 2.8, then 1.05 |
| Uploads to three peers | 57, 41, 41 | 31, 30, 28 | 13, then 6.2 |

The four uploads became slower: 200 MB a second, from 210 to 260. Sixteen carried 385 of the 400 offered, from 270 to 285, and chat's p99 beside them fell from 27–32 ms to 16–17. Memory halved.

| Change, taken out alone | With | Without | Kept |
| --- | --- | --- | --- |
| The file of pieces, s a GB | 5.8, 4.6, 5.8 | 9.5, 8.4, 8.3 | Yes |
| One sync: s for 600 lone messages, with the start | 0.56, 0.56, 0.57 | 0.65, 0.68, 0.70 | Yes |
| Staging, in which each connection saves its pieces ahead of their commit, s a GB at 390 MB a second | 4.7, 4.4, 4.1 | 4.1, 4.0, 3.7 | No |
| Chat's p99 there, ms | 17.1, 16.8, 16.1 | 18.1, 18.5, 16.6 | |
| Pieces wait 20 ms for more, s a GB | 5.8, 4.6, 5.8 | 5.3, 4.4, 5.7 | No |
| A replica's state gathers the writes to its log, s a GB | 31, 30, 28 | 34, 29, 28 | No |
| The Raft log's header is written by itself, one run on a busy machine | 22 | 26 | Yes |

We had expected staging to protect chat, and waiting to save many commits. Waiting may yet pay when uploads trickle, which we did not try. The commits "Write pieces in their commit, and stage none ahead"
and "Gather neither pieces nor a state's log" remove the three that lost.

**The aim of 3 s a GB is missed.** Without staging, on four busy cores, large files took 3.2 s a GB, and those of 1 MB took 4.2 to 5.2. About a quarter of that is TLS and sockets, a third is writing and syncing,
and a tenth is the runtime's monitor, which each sync wakes. On that machine `dd` alone took 2.1 s to write a GB in synced runs. With `O_DIRECT` it took 0.4, but reading a GB back then took 0.9 and not 0.1,
and a service reads each file. So we kept the system's cache.

## Gathering pieces

Syncs and the wake-ups around them were still two fifths of an upload's cost. The earlier try had let each connection wait for itself. Now a lone inbox holds back all pieces that end nothing
until there are 2 MiB of them, for at most 100 ms, and a connection reads that much ahead. With a read-ahead of 1 MiB it gained under a tenth. These runs alternated and include the start. The first two rows had 32 cores of a busy host, and the others four.

| Load | Before | After |
| --- | --- | --- |
| Four uploads of 16 MB at full speed, s a GB | 3.5, 2.9, 4.3 | 2.6, 3.2, 3.1 |
| Uploads of 1 MB at 100 MB a second, s a GB | 5.2, 4.4, 5.3 | 4.0, 4.4, 4.6 |
| The same at full speed beside chat, s a GB | 3.5, 3.4, 3.6 | 3.0, 3.2, 3.1 |
| Their MB a second | 343, 330, 298 | 312, 311, 320 |
| Chat's p99 there, ms | 21, 18, 20 | 22, 25, 23 |
| That p99 in a busier spell | 21, 27, 58 | 168, 39, 92 |

So large files are at about the aim of 3 s, and small ones still miss it. The first version let only a full read-ahead skip the [beat](inbox-beat.md), which held all uploads to 227 MB a second.
Writing a commit's pieces in one call would save a tenth to a fifth of the 0.65 s that a plain loop takes to write and sync a GB, so we did not build it.

## Replicas

Bodies travel in Raft's entries, so receipts, the guard, refills and erasing need no second protocol. Each replica writes a byte twice, to its log and to `PIECES`. Sharing that copy could save at most
the 9% of a peer's profile that writing and syncing `PIECES` takes. It would halve the disk's writes, but put a second sync before each acknowledgement, so we did not build it.

**Files still delay chat there,** since a commit carries up to 1 MiB of them. Chat's p99 was 5 to 9 ms alone, and 96 to 131 ms beside all the uploads that three peers on one disk could take, which was 150 to 170 MB a second.

Most of that is a lack of CPU, since the peers take about 30 s a GB. With 32 cores the p99 was 29 to 45 ms at 190 MB a second, and 80 to 88 while the host withheld them. Nothing that we tried helped enough.
These are on four busy cores, with 200 MB a second offered:

| Change | Chat's p99, ms | MB a second |
| --- | --- | --- |
| None | 118, 108, 115, 131 | 133 to 151 |
| A commit with chat takes only one batch of pieces | 90, 140, 111, 118 | 143 to 146 |
| A log that was cut is freed aside, since that held the loop for 9 to 22 ms (the commit "Free a replaced Raft log off the replica's loop") | 132, 97, 142, 176 | 126 to 151 |
| Gathering pieces ("Gather pieces on replicas too"), which at 80 MB a second saved no CPU either | 120, 102 | 144 to 151 |
| Batches and commits of 256 KiB, which would also leave a shard 13 MB a second over a round trip of 20 ms | 88, 74 | 107 to 120 |

A test that failed one run in several found that a state's sync could take the slots of deleted pieces, and free them just after an erasing had looked (`TestASyncHidesNoDeletedPieceFromErasing`).

A tester found deleted text in running replicas for up to 57 s. The cause was the sweep, which rested for twenty times as long as an erasing had taken.
On loop devices and busy cores, erasing a small shard took 1.2 to 2.9 s. Of that time, a shard now counts at most a second for each 100 MB that it holds, so one under 50 MB erases in every sweep.
Each shard also sweeps by itself, every ten seconds. While a sweep waited for all of a machine's shards, text stayed for up to 47 s at a load average of 95.
An erasing still makes 30 to 50 syncs. In an idle store 17 of them open Pebble anew, to be rid of its old manifest.

A file reply whose process died left its spool for ten minutes, and without a key nothing ties that to the retry which is later deleted. A short limit on pauses would fail slow services.
So the process renews the spool every 2 s, and a sweep erases one that has gone 10 s without.

## Damage

A tester cut `PIECES` short, lengthened it as the manual says, and sent a lost file again under its key. It was called saved, since the record that recognises a repeat did not lead to the content.
It now has the file's place, but only while the file is held, since a place would date a deleted one.

That first fix covered only new files in a lone embedded store, and trusted a reading for a minute. PostgreSQL, replicas, earlier releases' files and all messages still gave the wrong answer. So there is now one rule:
a transaction that meets a repeat answers nothing until the store has read its copy, outside any commit. What is new pays nothing, and a repeat waits for one more commit.

| Option | Verdict |
| --- | --- |
| Take again whatever cannot be checked | An old record does not say whether its file was deleted, so a sound store would deliver twice. |
| Give old records their places in the upgrade | It reads the whole log, and repeats that come meanwhile still need an answer. |
| Search the stream's entries at a repeat | Chosen. A message is found from the newest back, and no source can make more old records. |

We had feared that a search lets a few bytes cost a scan. So after its first eight reads a check takes turns with all others in its shard, and a body over 1 MiB is trusted for twenty times as long as its reading took.
An old file is known by its `id`, or before format 3 by its body's name. Format 3 has neither, so only the order of the files tells, and deletions blur that. Then each upload that may have made a damaged file is taken again.

A read that fails marks its entry, and deleting such an entry drops its stream's marks, so the source asks what remains as it does after a restore. It is not told sooner, since a disk may read again and a repeat may come.
Nothing records which mark came with the entry, so all go, and the source also hears that earlier things may be lost.

## The storms

`go test ./inbox/internal/store/embedded -run Storms -storms N` cuts the power at any call to the disk, tears sectors, and then damages any file. It wants all that was saved, no wrong answer, and no orphan after a reclaiming.
Before these changes it noticed each of four mistakes that we put in. After them, 200 seeds passed.
