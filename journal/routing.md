# Routing calls to a shard's leader

## The problem

A [replicated shard](replication.md) has one writer, but a source may reach any machine, and must not be sent to its shard's, which would tell its exit part of the stream's ID.
So most calls must travel, and a failover must neither repeat one nor break a connection. A third of 400,000 sources dialling again would cost more than the failover.

## What travels

| Option | Why, or why not |
| --- | --- |
| Reads and writes, as with PostgreSQL | The writer's turn would last several round trips, and machines would take turns. Lanes and seats exist to bear that. Not built. |
| The leader's HTTP API | It has no calls for sources, and a round trip and JSON for each message. Not built. |
| **Whole calls on one shard** | The rules stay in one place. What spans shards, such as copying a file, stays with the caller, in steps that can each be repeated. |

Calls share the replicas' links, in three classes: chat, pages and files. Each class has a budget of calls and a window of bytes, so files hold up nothing and every queue is bounded.
A busy pair of machines writes once a millisecond, and less often once a machine makes about 2,500 writes a second in all. The sources' calls in one frame become one operation of the leader's, with no goroutine each.

The links may lose frames. We send nothing again: a gap or 2 s of silence ends the pair's *session*, which is then handled like a failover. So there is one way to recover, and every fault tests it.
Leaders announce their terms, and callers follow the highest. A call therefore leaves a paused leader as soon as there is another, without a timeout, even on a machine that has no replica of the shard.

At first, two machines that had lost only their own link could never reach each other's shards, since both kept their majorities. Their frames now go by way of a third machine.

## Exactly once

A source's messages are recognised by their numbers. A reply without a key is not, nor can a repeated deletion tell that it has succeeded.

- **Drawing the reply's ID beforehand**, and looking for it in the stream's last 1,024, needs no row. But two batches to one stream can push it out.
- **Rows that expire** need a clock, and a paused caller can repeat a call at any age.
- **Tickets**, which we took. The commit stores the call's results under its machine, run and serial. Each machine has its finished ones deleted in its next sweep, so that they date no reply.

The tests run the suites under leaders whose every write takes effect, is reported lost, and ends their tenure. Two more rules were needed:

- A piece of a large body that is stored already is skipped, and a new leader keeps open spools. So a file that is being posted outlasts its leader.
- A repeated batch is never refused for a ban, an expiry or a stale hello, which do not look for its messages. Its source would take a saved message for refused. We found that by reading, not by the suites.

A ticket does not help against a first attempt that comes late, so a leader also [asks whether the caller still waits](bugs/closed-call-takes-effect.md).

A claim of a loss may still be counted twice, and a new leader grants a new burst of free streams, as a restarted process does.

## Notices

Notices are not in the log, so a dead leader's last ones are lost. Whenever a machine finds a shard's leader anew, it wakes that shard's readers and rechecks its streams.
It does 5,000 a second, so that they do not hold up the receipts. With 50,000 streams on a machine, a reply whose notice was lost can be 10 s late.

## What the machines share

Nothing but their folder and the store. TLS tickets are off, and a prekey is held by one process only. Quotas and challenges are rows, and seats are each process's own.

The retention counts only time that a boot clock has seen pass, and a shard saves its reading every ten minutes. Each failover would have delayed deletions by up to that much.
So a leader publishes each sweep's reading, and the others place it on their own clocks.

## What it costs

These runs had three processes, six shards, 3,000 users and `bench/inbox forward`, all on four cores and one disk of a busy virtual machine. The cores were nearly full, so trust only the ratios.

| Forwarding 3,000 a second, three runs in turn | CPU µs a message, all processes | Receipt p99, ms |
| --- | --- | --- |
| A lone inbox | 369, 406, 379 | 42, 95, 66 |
| Replicated | 985, 999, 946 | 180, 384, 138 |
| Replicated, with a commit at most every 10 ms | 887, 919, 922 | 143, 289, 251 |

In a profile at 4,000 a second, the router and its encoding took 6% of the CPU, the Raft log and its syncs 12%, and applying entries 11%.
We had guessed that a beat would save a quarter, as it did in the prototype. It saved 3 to 10%, and would slow a caller that makes one call at a time, so there is none.

| One machine is struck under 1,500 a second | Longest wait for a receipt, s |
| --- | --- |
| Killed | 1.36, 1.28, 1.29 |
| Killed, one of five, under 1,000 a second | 1.27 |
| Stopped | 0.66 |
| Paused, counting its own sources | 12.1 |

Every message arrived once and in order. In one run each, chat's p99 was 12 ms beside tiny files, 70 ms beside uploads of 40 MB a second that were also read and deleted, and 21 ms beside replies of 30 MB a second.
[Another entry](replicas-on-machines.md) has runs on separate machines.

The wait after a pause has since been [shortened](silent-machines.md).
