# One of two busy conversations got two shares of a full exit

Status: fixed

**Found by** CI, when an unrelated commit changed the replay's draws. `TestBusyConversationsShareAFullExitBothWays` had a p90 of 6.1 s. One busy user waited 1 s, and its equal 6.5 s.

**Cause.** A relay lets a circuit send as chat one and a half times what its link may send as bulk, and sends the rest as bulk with the highest precedence. So a conversation that was still marked as chat had its share in each class.
One that had backed up wrote only bulk, with the same precedence. It got about 110 kB/s beside the other's 220, and never caught up.

**Fix.** While 100 ms of a circuit's bulk wait for a link, only its first 40 KiB a second are chat there (`Link.TakesAsChat`).

| That test on seeds 1 to 200, p90 in s | Mean | Worst | Over the limit of 5.7 |
| --- | --- | --- | --- |
| Before | 4.05 | 6.07 | 3 |
| After | 3.82 | 5.04 | 0 |

The two users' p90s still differ by 1.1 s on average, where it was 1.9. The exit's line is used no better.

**Cost.** None was seen. On seeds 1 to 4, `chat` at load 0.55 had a p99 of 749, 654, 810 and 660 ms, for 755, 653, 810 and 664. On seeds 9201 to 9203, the usual bottlenecks carried 3.05 Mbit/s for 3.06, and the shares beside TCP were the same.

**What failed.**

- **The same rule as soon as one cell waits.** A lone conversation beside transfers then waited 700 ms for 80, on 6 seeds of 60.
- **Keeping a backlog as chat at its sender.** All of it took the line's use from 8.1 to 7.8 Mbit/s. 32 KiB a second of it was fair enough, but light users waited a tenth longer.
- **Sending every second or third cell of a backlog as chat.** The worst p90 stayed near 6 s.
- Wrong guess: that the one behind had lost its precedence. It had the highest for as long as the other was sending.

**Test.** `TestACircuitWhoseBulkBacksUpKeepsOnlySparseChat` fails without the fix, as the replay's test does on seeds 1 and 6.
