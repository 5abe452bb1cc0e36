# Gaps and pairs: replicas that go back with their memory

**Problem.** A virtual machine can be put back with its memory, and then nothing starts and no token is old. With one peer behind and the other dead, the two that ran [went on without saved messages](bugs/memory-goes-back-unseen.md). Passes and a comparison of uptimes narrowed that, and could not close it while any two replicas could decide.

## The rules

| Rule | File | Without it |
| --- | --- | --- |
| A commit waits until both peers have *heard* of the entry. The second need not have synced it. | `pair.go` | A write, a death and a return to a snapshot fit into any window. |
| An election needs both peers' votes. | `pair.go` | A voter that goes back lets the old leader commit in a term that has ended. The dead winner's single entry later outranks all of that. |
| Each echo of a replica's clock gives it a lease of 2 s. One whose lease has run out counts for nothing until both peers have answered. | `lease.go` | A replica that was left out pairs with one that has gone back. |
| Two replicas do without the third once its lease has ended or it has stepped aside, and both offers have stood at one time. | `pair.go` | One death stops the group. |
| A leader has one uncommitted entry at most, and every reference to an entry carries its digest. | `forks.go` | Two entries with one term and index pass for the same. |
| A read waits for the entry that is in the log as its round is answered. | `serve.go` | A leader that went back in mid-commit hides a write that it had confirmed. |
| Greetings, probes and snapshots carry the entries from which two went on without a third. A replica whose history does not fit them has no link, and halts. | `leaps.go` | [A returning disk is overwritten](bugs/returning-disk-is-overwritten.md), or its state diverges. |

A replica steps aside when it stops, cannot hear within a second, or has lost its link to the leader and [the third cannot take over](slow-uplinks.md). So a restart costs no wait. One that is out takes only committed entries.
A fork is noticed, and not prevented. Only one of two rivals can be committed, since no replica hears of both. The three logs' ends show which one lost, and a replica drops that one.

## Options

| Option | Result |
| --- | --- |
| Leases, pairs and hearing alone | Built first. They met the bar of a fifth more at p99, but a leader that went back within a second could fork the log. |
| Announce each entry to both peers before appending it | It prevents forks, with a second round trip. At 50,000 messages a second p99 rose from 45-61 ms to 118-296. |
| Chain a hash through the log | The same guarantee, but the replicas of an upgraded store have no common start for the chain. With one uncommitted entry, one digest is enough. |
| A new term whenever a pair forms | It would settle rivals without counting holders, but every follower's restart would reopen its shards. Not built. |
| **Digests, with no extra round trip** | Chosen. |

## What it costs

All runs alternated, with three replicas and the load on four cores of a shared machine whose load average was 33 to 53. Those cores were saturated in every run, so the slowest of three replicas mostly waited for a core.
The middle column is the commit just before these rules. The command is `PEERS=3 bench/inbox/cost.sh --streams 2000 --rate RATE`, for 12 to 15 s.

| Receipts, in ms | 81d37841 | 8f0b4598 | With the rules |
| --- | --- | --- | --- |
| p50 at 15,000 a second | 36, 30, 36 | 41, 36, 36 | 48, 68, 46 |
| p99 at 15,000 a second | 126, 113, 139 | 246, 261, 199 | 295, 384, 236 |
| p99 at 50,000 a second, which none carried | 1,694, 3,079, 1,500 | not run | 3,688, 4,720, 2,997 |

So the rules added 20%, 47% and 18% to p99, and **miss the bar of a fifth** in this setting. They stay, since a right answer comes first. Most of the rise since 81d37841 came before them, with a quarter more bytes written. [Those bytes are the names](cost-of-the-fixes.md#holds-names-and-preconditions).
They have not been measured with spare cores. A replica says that it has heard an entry from its own goroutine, so only after its previous sync. Saying so from the connection's goroutine is the next thing to try.

| A leader's fault, worst ms until the next commit (`BenchmarkFailover`) | 81d37841 | With the rules |
| --- | --- | --- |
| Power cut | 1,162, 1,095, 1,090 | 2,318, 2,363, 2,401 |
| Pause | 1,147, 1,154, 1,154 | 2,294, 2,364, 2,303 |
| Partition | 1,092, 1,212, 1,112 | 2,374, 2,252, 2,335 |

A follower's death used to cost nothing, and now costs about 2.1 s. A shard also waits if a machine dies while another is out, as in the first moments after a restart or for as long as that one is slow. `inbox resume --without` ends that wait. A slow one has since come to [stay in](slow-third.md).

## What failed

The simulation now freezes a machine with its running process, and thaws it at any later moment. In 6,000 seeds machines went back 23,804 times and forked a log 13,946 times, and every run ended with all three replicas current. It found these first:

- A process that went back and kept its link never renewed its passes, so a peer that rebooted waited for good. It now starts over on an echo that it never gave.
- A snapshot of changes built on an entry that it named only by term and index, so a rival was committed.
- The read above, twice: waiting only for what was in the log when the read began was not enough.
- A leader excused both followers at once, and a pair ended before it had committed what it was formed for.
- With syncs of 500 ms, a fixed lease ran out on a survivor as the leader died. A lease is now a second longer than recent round trips, from 2 to 6 s. Twice the round trip was a wrong guess: an outage then counted as slowness, and the next death cost 5 s.

A tester's real processes then found two more:

- A leader whose partner had died kept the lead, since the replica that stood aside answered its heartbeats. The status said that the shard served, and `inbox resume --without` passed it over for good. A leader now gives way after 2 s without a peer that is in. Dropping those answers instead would have kept that replica from catching up.
- `inbox resume --without` let an empty replica and one that had been left out serve without 219 saved messages. That now ends in a hold. The command judges by one survey before its order, since the order itself changes which replica counts. The cost is a needless hold if the other survivor had only rebooted.

The guard's rules 1 and 3 remain, but no storm fails without either of them any more, since the third replica now knows what they protected.

**What is not borne.** A machine that goes back twice, or also loses its disk, before all three are current again is two faults. If that leaves two rivals with one holder each, the shard waits until one of those replicas is emptied. None of this has been tried on virtual machines.

## A clean stop keeps the pair

Two survivors that were stopped with SIGTERM and started again needed `inbox resume --without`, although a kill did not cost that. A stopping replica has no Raft node, so it did not count as recovered, and the sync of its last erasing cleared its saved partner.
That clearing is for a replica below a floor, which the next process would not know of. A stop adds no floor. From then on the replica sends nothing, takes nothing and only cuts applied entries, so its term, vote and log's end stay as a kill would have left them.
A stop now leaves the saved partner alone, and the next start still needs a token that fits the disk. `TestAPairOutlastsACleanStop` checks this. No storm had called `Stop`, so `TestSimulatedStormsWithCleanStops` does. Three real hosts in one process also waited without the fix, and served with it. It has not been tried with SIGTERM.

## Holds between peers

A replica's token has its log's end. A start that finds a shorter log, or a folder that is a copy, syncs a *doubt* to its disk. Two sound peers end the doubt. So does one sound peer for a copy, or any peer whose log reaches that end.
Otherwise the leader commits a hold before it serves. Empty replicas begin a store only on `inbox resume --empty`.
