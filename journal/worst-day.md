# The whole size on its worst day

## The slices' question

This was written before the cluster started. [The last run at the full size](where-the-time-goes.md) shed a third of its load while a quarter of the CPU was idle, on machines whose hosts took their time. One machine has no such hosts.
Do nodes that shed by their CPU now carry that load on such machines, and level off past it? Does the testnet's replicated inbox bear a zone's outage there? A twelfth of the network is the smallest slice with three machines for it.

After two slices missed, the next question was written before its cluster too: is that the code or the machines? It takes cd1baa1a, 81d37841 and today's build in turn on the same machines.

## What the slices carried

Each slice has 500 relays and 33,300 users on 20 machines with eight cores, and the steady load is 3.5 Gbit/s. The flags are [the manual's](../docs/testnet.md#a-slice-of-the-full-size), doubled, with `--believe-founders --load 0.475`.

The first slice's replicated inbox did not start, since the rig kept its tokens on a disk. The second ran 33ac6957 with `--peers 3 --peers-chat 0.3 --peers-files 0.08`, on the best 23 of 27 machines.

| Second slice | Steady | A zone's outage | Four stairs |
| --- | --- | --- | --- |
| Offered, Gbit/s | 3.5 | 3.5 | 4.3, 5.2, 6.2, 7.0 |
| Carried | 2.8 | 2.4 | 3.5, 3.8, 3.7, 3.8 |
| Warm p99 of intact ends, s | 9.8 | 3.0 | 1.7, 2.1, 2.3, 2.8 |
| The replicated inbox's receipts' p99, s | 2.1 | 6.0 | 1.6 to 2.0 |
| Its idle users' replies' p99, s | 7.2 | 13.4 | 0.9 to 1.5 |

**It levels off, but it misses every goal for waits.** Every small message was answered, nothing was lost, and no circuit broke. But 21,000 attachments were unanswered, so the checker failed it.
The steady part's tail was in replies, while one of the inbox's three machines was slow. Three gigabit relays were in a large part of the other slow messages.

## The code or the machines

These ran in turn on the same 21 machines, for 30 steady seconds and with lone inboxes only. Each cell has seeds 9211 and 9212. One machine's record is missing from 81d37841's second run.

| Offered 3.5 Gbit/s | cd1baa1a | 81d37841 | 33ac6957 |
| --- | --- | --- | --- |
| Carried, % | 98, 90 | 94, 93 | 84, 97 |
| Warm median, ms | 365, 410 | 395, 410 | 550, 450 |
| Warm p99, s, where distance takes 0.61 | 0.79, 1.20 | 1.52, 1.56 | 5.3, 1.22 |
| Attachments' median, s | 1.06, 1.34 | 1.16, 1.28 | 2.0, 1.34 |
| Time that hosts took, %: the mean machine; the worst | 12, 15; 31, 61 | 12, 12; 65, 62 | 16, 18; 58, 63 |

**It is both.** The one run whose worst machine kept two thirds of its time is the only one under 1 s, so cd1baa1a's old result needs such machines too.
But the new build's median is the highest on both seeds, by 40 and 155 ms, and its first run is far the worst. Its machines lost a little more time, and two runs cannot separate that.
We suspect that circuits [gather](full-machine.md) whenever any of their four middles sheds, so that a few crowded machines slow most users. Settle that on a slice before a run at the full size.

## The last slice's questions

These were written before its cluster. Does a circuit do better on such machines if it gathers only when most of its middles shed, and how do both rules compare with 81d37841 on three more seeds?
And does the whole timeline of the full-size plan work with this build, which no slice has tried: a drill under load, joining relays, and a zone's outage with the rule of hearing?

## The full run's question

This was written before its cluster. Does the whole size carry 40 Gbit/s with a p99 under 1 s when one replicated service on 30 machines takes a third of the chat? Does it bear an outage that includes one of the service's zones, and how far does it then climb?
No slice has 6,000 relays' sparse links, or 140,000 streams that seek a new leader at once.
