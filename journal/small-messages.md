# What a small message costs an inbox

**Problem.** A lone inbox of dadca897 took about 300 µs of CPU to forward a message: to save it, hand it to the service, save the reply, deliver that,
and delete both. Its one commit lane was full at about 7,000 a second. The goal was 120 µs, and commits on several cores.

**Roofline.** We had put it at 18 µs. That is too low for a connection to each source. A message needs one read and two writes of different sockets,
which take 23 µs in the kernel on loopback, and 6 more in TLS.

**Method.** `bench/inbox/forwarding.sh --rate 5000 --for 8s` runs 2,000 uneven users, the service and the inbox, and checks every message.
The profiles are from `perf`, on four cores of a busy AMD EPYC guest, where the same build varies by a fifth.

## What each change gains

Each row is one part of the profile, before and after. The row for allocation overlaps with those above it.

| Change | Part | Before, µs | After |
| --- | --- | --- | --- |
| The cache of records keeps what is in use, up to 5 KiB each | Reads of Pebble | 24 | 8 |
| Sessions read new replies from that cache, without the lane's turn | The rest of those reads | 22 | 7 |
| JSON is read in one pass, by Go's second JSON package | Parsing | 21 | 4 |
| Savers and senders reuse their goroutines | Starting them, and growing their stacks | 14 | 2 |
| Transactions, streams and keyed hashes are reused | Allocating and collecting | 48 | 27 |
| One thread does the work until it is nearly full | The scheduler | 24 | 2 |

The old cache left out records over 640 bytes, which a stream's soon is, and was emptied whenever it filled. The 8 µs that stay look for each
reply's key, which is nearly always absent.

The cache lies beneath the rules, and takes in a commit whole, after its sync. So a reader without the turn sees one durable moment, and a failed commit leaves no
trace. A reader that misses anything starts again with the turn. Replicas and PostgreSQL never read so, since their process cannot know that it has the latest.

## Several cores

| Option | For | Against |
| --- | --- | --- |
| Several shards, each with a Pebble | It scales with the cores, and `init --shards` offers it. | Each has its own syncs, and an existing store cannot be split. |
| Several lanes on one Pebble, as on PostgreSQL | No new mechanism | A read of the log must visit every lane, and backups need one order of commits. We did not build it. |
| **The next commit's rules run while the last is written** | No change of format, and nothing changes at a light load | Two cores at most, beside those that read, parse and send |

The head start begins after a commit of 1,024 rows. It reads that commit's writes, and takes in operations until its own turn comes, so nothing waits longer
for it. If that commit fails, or another comes between, the operations are run again.

## One thread or several

A process on one thread [sleeps between beats](inbox-beat.md). With several, each packet wakes one. At 5,000 a second, staying on one thread took the cost from 212 µs
to 173, and a receipt's median from 14 ms to 27, where dadca897 had 63.

Our first rule went by CPU time alone. On a crowded machine one thread never gets 0.92 of a core, so an inbox that was far behind kept to it, and carried 5,700 a second
where several threads carried 12,700. It now also takes all its threads when its commits come late.

## What failed

- We expected sorting a commit's rows to halve the 19 µs in Pebble's memtable, whose search starts from the last key. It left 20.
- We blamed the memtable's cost on small pages. A build without cgo has it in huge ones, and took 218 µs against 216.
- A pool of buffers for the API's answers dropped the large ones, so a service that was behind cost 5 µs a message in place of 2.5.

## What is left

A message still writes about eight rows, three of which are its streams' whole records. Pebble takes about 40 µs for those, with its log, flushes and compactions.
A log of our own could hold only the changes, and most messages would be deleted before they reached Pebble. That needs a new format, and new rules for damage and erasure.
