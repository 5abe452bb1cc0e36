# One slow machine among many

## The problem

In [runs on 28 machines](replicas-on-machines.md), one that got under half its cores brought down all. It kept its shard, every `ReplyAll` waited for that, and all machines' seats filled.
In run E, 14 of the 21 users' programs then ended on what could have been a wrong answer.

## The possible wrong answer

**It was the benchmark's service.** Each of its workers wrote to any recipient, without serials. While one repeated a call, the others gave a busy recipient over 1,024 later keys, so the repeat was sent again, as the manual says.
We paused one of three processes at 2,500 messages a second with `--busy 0.9`. In two of three runs with 24 shards a reply came twice, 6.2 s late, which is the service's time for a retry.
E's logs lack the users' errors, so they can only agree. One call was repeated for a minute, a busy recipient there gets 1,024 keys in 31 s, and the programs ended 35 to 50 s into that minute.
Now one worker makes all the replies to a shard, in turn and with serials. Three runs of three were right, on the same inbox. Serials alone would not do, since with several writers a refused reply may never have been sent.

**`forgotten` went to dead connections.** A source has at most 1,024 messages without a receipt, so its present connection cannot get it. It appears whenever a paused process resumes with old batches, in runs where every message is right.

Reading those paths did find a fault. Such a batch counted as the source moving on, and so aged its marks. A source that had been away for 4,096 commits of replies was then not recognised. A repeat now drops only marks that it has passed.

## Why it collapsed

We first blamed only the slow CPU. But its shard stayed stuck for two minutes after two thirds of the load had gone, while its leader used half a core.

| Cause | Change |
| --- | --- |
| A commit's size was divided by the number of shards, which suits PostgreSQL. With 28 it took 75 KB, so a slow machine's fewer commits could not grow to make up. | Only the shards on one machine share. |
| A source without an answer tries another process every few seconds. Each left a call in the leader's queue, which grew to minutes, so no living connection was answered. | A leader holds 8,192 small calls. The rest wait with their callers. |
| Each dead connection kept its seat until that call returned. | It gives up 2 s after its source has left, unless its batch is large and this machine leads the shard. |
| The slow machine led, and got the lead back. | See below. |

We did not make sources more patient, since an exit could use that to hold a stream.

## Who is slow

| Option | Why, or why not |
| --- | --- |
| A limit on a commit's time | Distance, or a load that all share, would pass the lead round for nothing. Not built. |
| Each machine reports its own waits | It cannot see its network. Not built. |
| **Each replica times both peers, and two verdicts decide** | It covers CPU, disk and network, and rides on the reports, so it adds no packet. |

The first version failed three simulations. With 500 ms syncs everywhere, replicas that missed most of their own ticks blamed the leader, so missed ticks now excuse a peer.
A round trip of 160 ms was near the limit, and got the lead back by chance, so the limit is lower for a machine that rests. A state that stalls in bursts slipped between reports, so a report has its longest recent stall.

A machine may be quick only as a follower. So it gives up promptly each time, and it is the rest that doubles.

## Results

We stopped one of four processes for 300 ms of every 320, at 1,500 messages a second on four cores. Before, it kept its shard for all 26 s. Now another led it after 4 s.
In the last 8 s, 20% of receipts took 250 ms or more before, and 5% now, as its sources left. These are single runs. At first it counted only the ticks that it did not miss, and took 18 s to begin sending sources away.

Cores that all machines share are another matter. `bench/blackbox/replicas.sh 7 --harsh --for 200s` kept every promise beside 20 busy loops on its four cores. Beside 90 it gave no wrong answer, but 17 sources took up to 63 s to move.
The whole rig then saved only two thirds of what was sent, before that fault too, so waits grew without limit. We changed nothing for that.
