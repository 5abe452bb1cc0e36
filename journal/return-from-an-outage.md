# Stuck streams, and the return from an outage

The [second full run](full-size.md#the-second-full-runs-question) left two faults. The first is mended in the replay, and [on a small testnet](unexplained-runs.md#unanswered-at-the-full-size). The second was in large part one machine's trouble, and no replay has shown it.

## A gateway that could not get its consensus

One client host, on a machine that lost 55% of its time, left 51,000 small messages unanswered, while its other streams had a p99 of 1 s.
Its record shows 927 streams with something unanswered, and no circuit built after second 48. That was the end of the grace for epoch 2, and it built none in epochs 3 to 10.
Another starved host was late for five epochs in a row, and caught up when its CPU came back.

The consensus came as bulk, and a node that is [short of CPU](short-cpu.md) grants a link as little as 512 bytes of bulk a second. A fetch ends unless it brings 4 kB in each 10 s and all in two minutes, and the next begins from nothing.
Open circuits need no consensus, so streams stopped one by one, as each came to need a new circuit. The fault was the product's, and not the simulated users'.

No replay had shown it, because a replay's differences were tiny. That run's were probably about 120 kB: [26 kB](stand-ins.md) for the relays, and 64 prekeys of 1.4 kB, which every difference repeats whole.
We calculated that, since the run kept no consensus. The replay's `-difference` now adds such bytes.

These replays have differences of 120 kB and epochs of 32 s. The gateway takes 2.1 ms for a packet, and has 100 users who chat and 100 who download. In the other two cases eight clients fetch within a few seconds of each other.

| The consensus goes as chat | Slow gateway: a new stream's wait, s | Entries that take 5 ms for a packet: p99 during the fetch | Clients on 100 kbit/s: median during the fetch |
| --- | --- | --- | --- |
| Never, as before | unanswered after 19 s, in three runs | 1.9, 1.5, 2.0, 1.2 | 0.7 |
| Always | not run | 2.8 | 1.1 |
| If either end is short of CPU | 1.0, 1.1, 0.7 | 3.7, 2.5, 2.3, 3.8 | 0.7 |
| **If the client is** | 1.1, 1.1, 0.5 | 1.7, 1.5, 1.7, 1.1 | not run |

We had guessed that a starved entry would hold the consensus back too. It did not: with a third to three quarters of its downloads held up, new streams waited at most 0.6 s under the old rule.
The fetch gets no more chat than any one circuit may have, so a client gains nothing new by feigning a shortage. The slow gateway's own p99 during the fetch was 0.9 to 2.3 s before, and is 1.5 to 2.7 s now.

**A false reproduction.** Pausing every entry for 100 ms in each 150 also stopped new streams for good. The replay's authorities had looked during a pause, and listed no entry.

## Who waited after the outage

In the 10 s after it, 55,800 of 2.70 million messages with intact ends took over 1.5 s, and the goal allows 27,000. In the next 10 s it was 33,100, and the goal allows 29,300.

| Over 1.5 s, by the sender's machine | First 10 s | Next 10 s |
| --- | --- | --- |
| The one with the stuck gateway | 1,900 | 3,300 |
| Machine 115 | 5,300 | 6,100 |
| The twelve that had been cut off, which count as intact 5 s after their return | 11,500 | 4,100 |
| All others | 37,100 | 19,500 |

**Machine 115 collapsed just then.** Its host took 7 to 17% of its time from second 190, 35% from second 220, and about half from 225 to 245. The outage ended in second 226.
It shed bulk from before the return, and for 10 s its switch alone was a second late at the p99. It held three inboxes and a relay of 588 Mbit/s, so it also slowed other machines' users.

Of the 81,700 messages that took over 1 s in the first 10 s, its hosts were an end 41,100 times, and those of the next machine 6,100 times. A message with two ends there counts twice.
The records do not name the ends of those over 1.5 s, so they cannot show that the goal would have been met without that machine. The return's extra load may also have deepened its collapse.

We replayed an outage of 20 s with 32 relays of 4 Mbit/s, 20 lanes, ten client hosts and 17 Mbit/s. An epoch began during it. This was before the change above.

| p99 of the nine hosts that stay, over three seeds, s | The outage's first 5 s | The worst 5 s of the 20 after it |
| --- | --- | --- |
| A quarter of the middles pause | 0.83 to 0.98 | 0.64 to 0.71 |
| One client host is cut off too | 0.93 to 1.01 | 0.48 to 0.59 |
| And an entry and an exit, whose users are counted | 1.54 to 1.89 | 0.50 to 0.53 |
| And every relay takes 0.7 ms for a packet | 1.54 to 1.75 | 0.56 to 0.58 |

So it bore out none of our guesses: that chat goes back too soon to a swamped middle, that returning users' backlog goes ahead of others, or that refusals for the old epoch hold up bystanders.
Those refusals meet only new circuits. We left failover as it was.

## Left

- **A returning gateway needs CPU for its backlog.** In a replay with 620 users, the p99 was normal 4 s after the return if packets cost nothing. At 0.3 ms each that took 12 s, and the busiest conversations came last. The change above did not clearly shorten a return.
- On three of the twelve machines, some new streams waited until 30, 45 and 58 s after the return, though files moved as usual. They went on together, which points to the consensus again. Replays with loss, jitter or a short CPU at the return did not show it.
- A difference could leave out the prekeys that its base has. That needs a new format.
- An entry whose line is full also slows the fetch. At 1.5 Mbit/s, new streams waited 9 s after an epoch began, and 0.9 s if the consensus always went as chat. An epoch of an hour leaves over two minutes for the fetch, where one of 32 s leaves a few seconds.
