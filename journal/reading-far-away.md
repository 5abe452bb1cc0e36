# Reading far from the inbox

In [the run at the full size](worst-day.md#the-full-run), the replicated inbox confirmed 30.7 million messages, and its ten services read 9.2 million.
We guessed that pages of 4 MiB in base64, fetched one at a time over round trips of 11 to 44 ms, were too slow, or that the services' machines were starved. **Neither was the main cause.**

## What the record showed

This is the first 30 s of one service's journal, with six shards.

| Call | Time |
| --- | --- |
| A small page, in the first second | About 0.1 s |
| A full page, on every shard alike | 1.8 to 3.2 s, and mostly 2.3 |
| One small reply, throughout | About 0.1 s |
| A batch of about 1 MB of replies | Up to 20 s, so 6,016 of 43,978 replies were saved |

Distance would have slowed the small calls too. Only calls that borrow memory were slow, and all shards had the same period, as if they stood in one queue.

**They did, because of the rig.** `inbox.Connect` looks for each shard's leader on the ports for peers, which `inbox.Run` serves. The rig's replicas had their own copy of `Run`, which served only the plain API.
So `Connect` did as it should when it can reach only one machine, and all 60 shards' calls went through that one. It used 631 s of CPU, where the other 29 used 375 to 574.
That machine had memory for eight large pages at once, and 8 MiB for all batches of replies. We do not know how much its own line added.

The rig's replicas now run `inbox.Run`, and its services have no plain API to fall back on. With only the second change, `TestAReplicatedInboxOutlivesAZone` fails.

## The roofline

In that run each shard had to give out 1,700 messages a second, which was about one full page a second.
A step must wait for one round trip to the service and one commit, and must move 5.6 MB of JSON. With replicas 100 ms apart and the service 30 ms away, that is at least 130 ms, or 7,500 of the messages below a second.
A shard also saves only one commit at a time, so a reader that needs one commit for a page keeps up without fetching ahead.

The product was far from that, for two reasons of its own.

- **A step took three round trips between replicas, and six for a large page.** It found the log's end in one transaction, and walked the log in another. It did both again with more memory if the page was large, again if the page was not full, and had a peer confirm its read of the bodies.
- **A machine had room for one full batch of replies,** and a batch holds that room until it is committed. So all the shards of a machine took turns, even if every call went to its leader.

## What changed, and what each change gains

These are single runs on one shard, with the service 30 ms away and 1% of packets lost. Each row includes those above it.

| Change | Messages a second |
| --- | --- |
| None | 1,835 |
| The step's own transaction finds the log's end, and bodies need no confirmation | 2,354 |
| A shard remembers that its last page was large | 2,681 |
| `Remote` uses the API's own, faster JSON library | 3,371 |
| A replica has up to 72 MiB for batches of replies | 3,371, since this run has no replies |

The last change shows in the third row below. It takes up to 64 MiB of the setting `memory`, and nothing if that is under 768 MiB. The API's requests and answers are as they were.

## Before and after

`bench/inbox/far.sh` joins three replicas, the sources and a service by TUN devices with delay and loss, so the kernel's own TCP (BBR here) meets them. All share four cores, and the stores are in memory.
The replicas are 100 ms apart, and packets have up to 60,000 bytes. One message in 33 has 125 kB. The service drains a backlog with one loop for each shard, and checks every message's order and bytes.
The builds ran alternately, three times each. The figures are messages a second.

| Shards; round trip; loss | The service | Before (4e6462ad) | After (7537f1c1) |
| --- | --- | --- | --- |
| 24; 30 ms; 1% | Reads | 14,392; 15,682; 13,712 | 31,915; 31,590; 28,884 |
| The same | Reads through one machine | 9,122; 8,559; 9,277 | 10,969; 10,467; 9,347 |
| The same | Sends each page back as replies | 2,356; 2,289; 1,778 | 9,176; 9,318; 9,147 |
| The same | Deletes each page | 7,943; 9,448; 8,454 | 10,308; 10,523; 9,811 |
| 24 | For comparison, the sources saved | 9,709; 7,989; 8,178 | 8,693; 7,781; 8,586 |
| 1; none; none | Reads | 1,461; 2,230; 1,922 | 5,267; 4,039; 5,328 |
| 1; 30 ms; 1% | Reads | 1,743; 1,645; 1,756 | 3,515; 3,461; 3,310 |
| 1; 44 ms; 7% | Reads | 1,026; 1,409; 1,353 | 1,987; 1,388; 1,775 |
| 1 | For comparison, the sources saved | 1,315; 1,246; 1,292 | 1,295; 1,314; 1,350 |

The old build showed the full run's signs: a page through one machine took 2.2 to 2.6 s, and a round with replies 10 to 13 s. In every row the new build reads faster than the sources saved, though in four only narrowly, and the bench never does both at once.
The run at the full size has not been repeated.

## Why one machine passes on so little

Calls through one machine gained little above. At first, three times the memory for pages changed nothing (11,042 and 10,810). With replicas 20 ms apart, the new build read 30,071 and 30,999, and the old one 24,876 and 22,474.
So we suspected the TCP window of the one link to each peer. **That was partly right: the first limit is the kernel's send buffer, and two limits of our own lie close behind it.**

`ss -tinm` showed a leader's link held back by its send buffer for 23 to 32% of its busy time, and by the receiver's window for about 2%. The buffer stood at 4 MiB, the most that Linux allows by default in `net.ipv4.tcp_wmem`.
We then raised three limits in 8e50db33: that setting to 32 MiB in each namespace, `window` in `route/session.go` from 4 to 12 MiB, and `pagesBeside` threefold.

The figures are messages a second, from `SHARDS=24 EACH=500 far.sh "30 1 --only 10.9.0.1:7401"`. Each run saved once and read twice. The machine's other cores were busy. Calls to the leaders read 33,559 to 41,201 throughout.

| Raised | Read through one machine | The sources saved |
| --- | --- | --- |
| Nothing (three runs) | 12,733; 13,532; 10,941; 12,064; 12,574; 13,785 | 9,302; 10,806; 9,737 |
| `window` | 12,957; 13,082 | 8,998 |
| Memory for pages | 14,801; 14,938 | 9,839 |
| Send buffer (two runs) | 17,021; 17,600; 17,708; 16,085 | 18,194; 18,394 |
| Send buffer and `window` | 19,227; 17,797 | 16,829 |
| Send buffer and memory | 19,588; 18,939 | 15,734 |
| All three | 23,420; 22,492 | 14,603 |

With the larger buffer, `ss` counted no time against it. All three together reach about 60% of the leaders' rate, and we did not look for the fourth limit.
We had not expected that **the send buffer also limits saving** at this distance.

We changed none of them, since no mend is both small and safe.

- A program can ask for a buffer with `SO_SNDBUF`. But that ends the kernel's own tuning, and is capped by `net.core.wmem_max`, which is 208 KiB on many hosts. Those would get slower. `SO_SNDBUFFORCE` needs privileges.
- Several links to each peer would multiply the buffer, but change the mesh on which the replicas' agreement runs.
- `window` gains nothing by itself, and a peer of an earlier release sizes `unreadBytes` by the old one.
- More memory for pages gains about a sixth, and would come out of the connections' budget.

The manual tells operators of distant replicas to raise the kernel's setting. We did not measure what that does to a receipt's delay.

## What is left

- **Calls through one machine** get a third of the leaders' rate, for the reasons above. A busy service must call the leaders.
- **A step that deletes still takes many commits,** since each deletes only 2,048 messages divided by the machine's shards, to keep receipts flowing. `bench/inbox/forward.go` makes such calls beside its reading.
- **One shard reaches 45% of the roofline** at 30 ms. The rest is moving and decoding the page. A binary page would save a quarter of its bytes, and fetching ahead could hide the rest, but would need a cursor beside the acknowledgements. We built neither.
- `Connect` logs each machine that it cannot reach, but to `Config.Logger`, which is quiet unless the service sets it.
