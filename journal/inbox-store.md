# The inbox's store

**Problem.** A receipt waits for a sync, the target is 100,000 small messages a second on 4 cores, and
the same exactly-once rules must hold on an embedded store and on PostgreSQL.

**Shape.** The rules are written once, over an ordered map with transactions (`internal/base/kv`). One
loop commits whatever gathered during the last commit, so there is no batching timer. The price is
that PostgreSQL holds opaque rows, which a service cannot query with SQL, and that its writers take
turns on one row. The turn is also what makes cursor order equal commit order.

**Options.** `bench/inbox` with 2,000 streams, offered far more than the store takes, on 4 cores of a
busy machine. One short run each; every message was checked.

| Store | Saved a second | Inbox CPU a message | Disk a message |
| --- | --- | --- | --- |
| Pebble 2.1 (kept) | 140,000 | 23 µs | 0.5 kB |
| bbolt 1.4 alpha (commit f11bbe4) | 51,000 | 39 µs | 1.3 kB |
| PostgreSQL 15 | 15,000 | 65 µs, and the server's | not measured |

Each message writes three keys under its stream's random ID, so bbolt probably rewrites several pages
for each. It also never shrinks its file.

**The target is met only in part.** With 2,000 streams the inbox keeps close to 100,000 a second, at a
p99 of 1.1 s. With 19,000 it saved 75,000 in one run and 39,000 in another at a lower offered rate, where
fewer messages share a read and a receipt. The cores' neighbours were overloaded throughout: a
handshake cost from 0.7 to 1.2 ms of CPU in different runs. The profile at 19,000 is flat: 39% reading
(system calls, TLS and hashing), 9% answering, 20% the commit loop, and 19% flushes and compactions.
`GOGC=300` changed nothing (77,000). The next step would be to keep a stream's latest hashes and index
entries in its own record, which halves the keys written. That is not built.

**What failed.**

- The first load test collapsed. When the memory budget ran out the inbox refused as busy, every source
  redialled, and a quarter of the CPU went to handshakes. Connections now pause for memory first.
- Unbounded groups grew past Pebble's memtable and were sorted as a whole. A group now takes about
  1 MiB of small operations, then 1 MiB of large ones.
- After `delete`, a quiet inbox still had 535 MB and the message's text in its files. We had assumed that
  Pebble would get round to it. The sweep now compacts after deletions, and old write-ahead logs are no
  longer kept for reuse, since they held the text too. The median receipt stayed at 3.1 ms.
- `enable_seqscan = off` made the PostgreSQL suite take 40 s instead of 6. We first blamed the disk.
  It went once the lock row's update could use its index and JIT compilation was off.

**Visible is not durable.** Pebble shows a batch before its sync ends. A restarted PostgreSQL primary
shows commits that its standby never got. A receipt for a duplicate, or a read by the service, could
then outrun the disk. So every answer passes through the commit loop, and on PostgreSQL every
transaction writes the turn row, which makes it wait for the standby. The tests notice when this is
broken: the power-loss test fails with `NoSync`, and the standby test with `synchronous_commit = local`.

**Cursors.** With a plain counter, an inbox restored from a backup would reissue cursors, and a reader
would skip new messages without a word. Each process's first cursor jumps to the clock instead, and the
jump is recorded, so a cursor inside a gap proves a loss.
