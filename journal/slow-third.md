# A death beside a slow replica

**A slow replica stays in, and only hears of each entry.** Vouching came first, in a7ad1fdb6 and 4defa9625, and was removed since it could lose a confirmed write.

**Problem.** On three virtual machines, the host took 40 to 60% of one's CPU, so that one kept stepping aside. Another then lost its power, and 2 of 24 shards waited for an operator.
A replica that was out needed both peers' answers, since the one that is left [may have gone back with its memory](gaps-and-pairs.md). Among 40 machines one is always slow. A newcomer that is being filled is in the same place.

## Options

| Option | Result |
| --- | --- |
| **The slow one stays in, and only hears of each entry** | Chosen. It assumes nothing about snapshots, and each commit waits a round trip for the slowest machine. |
| A fourth machine hears in the slow one's place | It would be exact with no such wait, but an inbox of three has none, and the choice of that machine would itself have to be agreed. Not built. |
| The survivor vouches for the dead one | Built, and removed. It adds no wait and no sync to a write, and assumes one thing about time. |

## Hearing

The rules are in `hearing.go`. The [model](moving-seats.md) fails without any of the first four.

| Rule | Why |
| --- | --- |
| A leader tells the third of an entry's position and digest only once two disks have that entry. | Otherwise the leader could die with the only copy, and the survivor would look as if it had gone back. |
| The third then votes for no log without that entry, its own included. | The survivor may have gone back. |
| Until its log has that entry, its answers confirm no read and no commit, and its pair does not outlast a restart. | The same, for a survivor that still leads. |
| It hears only while it is in, only in its own term, and of nothing that rivals or precedes what it knows. | The leader may have gone back, or been replaced. |
| While it waits for a sync, the connection's goroutine hears for it. | The replica decides nothing meanwhile, so a copy of a few fields is exact. That answer is no sign of life, so a disk that hangs is still left out. |
| Two appends at most are on their way to a follower, where 256 were. | A follower syncs each by itself, so a slow disk's queue would outlast a lease. |
| It steps aside only if a commit's wait outlasts two reports while it runs. | After a stall it has just heard, so stepping aside would gain nothing. |

A third that keeps up still announces the entry itself, so the usual commit has no more frames than before.

In the simulation one machine stalls for half of the time, in spells of random length, and another then loses its power under load. Stepping aside had 100 seeds a row, and hearing 300 that it was not tuned to.

| Longest stall | Shards that wait for an operator: stepping aside | Hearing | Seconds to the next commit: median, p90, worst | A commit's p90 and p99 in ms: stepping aside | Hearing |
| --- | --- | --- | --- | --- | --- |
| 0.2 s | 46% | 0 | 2.1, 2.3, 4.1 | 93, 164 | 122, 180 |
| 0.6 s | 93% | 0 | 2.2, 2.5, 3.6 | 7, 277 | 343, 529 |
| 1.2 s | 92% | 4% | 2.6, 3.4, 4.0 | 7, 701 | 665, 1,038 |
| 2.5 s | 68% | 7% | 3.6, 5.2, 7.1 | 185, 1,815 | 1,410, 2,158 |

**So a shard's commits now wait out each stall of its slowest machine,** and stalls of over a second still stop some shards, presumably when a lease runs out just as the other machine dies. On virtual machines, [a zone's loss then needed no operator](one-service.md#run-d), and a machine that stays slow now loses its copies.

With three real processes at 1,500 messages a second, one was stopped for half of the time, in spells of up to 0.2 s. Receipts' p50 and p99 rose from 1.6 and 55 ms to 28 and 205. Those are single runs, on four shared cores.

At first the slow one counted its own ticks of silence, and a death cost a median of 3.3 to 4.4 s. It now goes by its promise, and reports as soon as a stall ends. Together those took the waits at 1.2 and 2.5 s from 5 and 18 of 120 to 0 and 11.
One fault was found by reading, and by no storm. A third that had only heard greeted as one that counts, so the only whole copy halted as a stray when it rebooted beside a machine that had gone back.
The model's [long searches](moving-seats.md#the-model) hold with hearing.

## Can a commit pass a stalled third sooner?

Not with three machines. Say that a write is confirmed while the third is stalled, and has not heard of it. The third then wakes, and finds one peer dead and the other without that write.
Either there was no such write, or the survivor has gone back. If it goes on, it can lose a write. If it waits, one death beside a stall needs an operator, as it did for 46 to 93% of the shards above.
It can tell the two apart only by a lease that lasts through the stall, and a lease is the promise to wait.

Taking the kernel's acknowledgement as the third's hearing would pass a stopped process, but not a machine whose host has taken its CPU. So it would mend only the benchmark.
A fourth machine that hears in the third's place remains the one safe way, for inboxes that have one. The third would need that machine's word before it pairs, much as a stayer needs [the newcomer's](successions.md). It has not been modelled.

## The rules of vouching

They were in `witness.go`. The [model](moving-seats.md) of those commits loses a write without any of the first four.

| Rule | Why |
| --- | --- |
| A replica vouches only for a peer that has shown it nothing new, since it last went out or had a new link with the witness. | Its lease, or the witness's clock, would have shown that it had gone back since then. |
| A pair keeps its leases while the third answers. Only a *firm* one, which misses the third, outlasts pauses and restarts. | The one that was left for dead could return in its old pair, beside a survivor that has gone back. |
| Nobody vouches for a replica that may be firm. | The same. |
| A leader that is out forgets who has heard of its entry. | One that heard could lose the entry in a restart, and then come in without the leader's answer. |
| The witness refuses a survivor whose log is short of any commit that it has heard of. | It narrows the assumption below. |

**The assumption is that no machine returns to a snapshot that is younger than its lease and one second,** which is 3 to 7 s. Such a return loses a write only if the third is aside, has not heard of that commit, and the other holder then dies.
Before, that ended in a wait. The simulation still played young snapshots, and told the replica that it may not vouch. Without that, one storm in 120 ended with two different states.

## What vouching gained

In the simulation one machine stalls for half of the time, in spells of random length. Another loses its power under load. Each row has 200 seeds.

| Longest stall | Shards that wait for an operator | Seconds to the next commit: median, p90, worst | Median while the witness counted its own ticks (300 seeds) |
| --- | --- | --- | --- |
| 0.2 s | 0 | 2.2, 2.5, 4.3 | 3.5 |
| 0.6 s | 0 | 2.4, 3.2, 5.7 | 4.1 |
| 1.2 s | 0, but 3 of 300 in the earlier run | 3.0, 4.8, 6.6 | 4.3 |
| 2.5 s | 10 | 3.9, 6.0, 9.2 | 4.5 |

A shard still waits if the slow machine is silent for a whole lease just as the other dies, since the survivor is then out too. Letting two that are both out vouch for each other would end that, and has not been modelled.

## What failed in vouching

- The first draft let any replica vouch that counted. The model showed two ways in which such a one lacks a commit, which led to the first and fourth rules.
- The survivor's first try to stand at once did nothing, since Raft ignores that order in a replica which is already asking for votes.
- The new storms found an older fault. The only whole copy halted as a stray when it rebooted beside a witness and a machine that had gone back. Only peers that count are now evidence for that.

## Why vouching was removed

A reader of the changed tests found that the storms passed only by telling a replica what no real one can know. This history loses a write without that help.

1. The third is aside. The other two confirm a write, of which the third has yet to hear.
2. One of the two dies, and the other goes back by a few milliseconds with its memory.
3. The survivor vouches for the dead one, and serves with the third. The write is gone.

Both see just the same if the dead one died before that write, so no rule of theirs can mend it. Only a third that hears of each entry can. A fault may cost time, but never a right answer.

The storms are as strict as before, and now also play slow thirds. `TestNoCommitIsLostBesideASlowThirdIfOneHolderDiesAndTheOtherGoesBack` has the history.
Two fixes stay: only peers that count are evidence of a stray, and a leader that is out forgets who has heard of its entry.
