# A reader that falls behind in a surge

**Problem.** In [a surge that fits](small-messages.md#a-surge), chat's p99 was 5 to 7 s. The hosts' journals showed that the slowest 1% all awaited replies.
They had their receipts after 1.1 s, but the service read them only after 4.2 to 5.8 s.

**Cause.** In dadca897 a reader needed no commit. A consumer's step needs one, and a trace of the lane showed it getting a page of 1,000 for every two to four commits,
since the next has begun before it asks again. Each of those could save 1,300 messages. So the service read about 4,000 a second, however many were saved. That was a regression.

**The mend.** A page now holds 4,000 messages, which is as many as three commits can save. That serves replicas and PostgreSQL too, and slows no source. [Its gain](stalls.md#what-we-chose) was measured only on a lone inbox.

**What we had missed.** Pages of 1,000 fitted within a stream's last 1,024 reply keys, and that was what made answering a page again safe. With the longer pages, a repeated batch to one stream delivered all 4,000 replies twice.
So a stream now remembers 4,096 keys, which costs a busy one about 500 kB more. Refusing such a batch would not have helped a service that posts its replies one by one.

## Pacing lost

The first mend, in the commit "Let a consumer keep up with a surge", kept pages of 1,000. Once a consumer had acknowledged a full one, the next five commits took about 200 messages of chat each.
That helps only where smaller commits are quicker. Where the sync is what takes the time, it capped the inbox at 200 to 500 messages a sync.
In virtual time, with syncs of 10 ms and 32,000 messages a second for 2 s, the slowest receipt took 20 ms without a consumer. It took 548 ms beside a quick one, 1.1 s if that had an old backlog, and 1.6 s beside three.

These are chat's median and p99 in seconds with pacing, one run each. "Beside" means five testnets on a 32-core AMD EPYC guest with one disk, on five cores each.
"Alone" means four cores of a busy guest. All had `--epoch 1h`, and their cores were over 90% busy.

| Case | dadca897 | Unpaced | Paced |
| --- | --- | --- | --- |
| `sudden-surge --users 3000 --chat 0.35 --seed 9100`, seconds 13 to 35, beside | 4.1, 7.8 | 0.9, 5.0 | 1.1, 2.4 |
| The same with seed 9101 | 4.1, 7.6 | 0.9, 6.2 | |
| Seed 9100 with 2,400 users, seconds 10 to 38, alone | 1.3, 3.3 | 0.8, 2.1 | 0.8, 1.9 |
| `chat-stairs --users 3000 --seed 9104`, seconds 14 to 30, beside | 2.9, 5.2 | 2.1, 8.3 and 1.5, 8.2 | 3.5, 5.9 and 1.0, 2.3 |
| All of it, alone | 8.4, 16.3 | 3.5, 18.9 | 9.2, 15.4 |

One more run of dadca897's last case had a p99 of 35.5 s, while a compiler shared its cores. The two runs of one build in a cell show how much the cores of one guest differ.

The goal of 1.5 s was missed, and the p99.9 was 2.4 and 2.9 s against 2.5. What is left is spread over every stage, on cores that are full.

The price was paid by receipts, where chat does not fit. The starved service had left them its CPU. In the last case they waited about 4 s at the top stair, and then 12.

**Probably late, not stuck.** An earlier `chat-stairs` left 7 messages unanswered after its drain. With `--drain 90s`, three runs of the new code answered all 363,983, the slowest after 28 s.
A small cost run with `--drain 5s` left four attachments. Another with `--drain 60s` left none, and its slowest took 5.5 s. We did not have the first runs' records, so this does not prove it of them.

## Other options

| Option | Result |
| --- | --- |
| 400 messages a commit, only while a step is in the store | The commit that begins between two steps still took 1,300. The reader stayed 7 s behind, and the last case's p99 was 15.9 s. |
| A commit of its own for each step | Not built. Receipts would wait for half as many syncs again. |
| Returning a page before its acknowledgements are durable | Not built. A crash would then repeat messages whose acknowledgement had succeeded. |

A consumer that asks for short pages can still fall behind.
