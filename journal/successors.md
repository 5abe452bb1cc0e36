# Silence starts a successor, and no relay can force a draw

[docs/failover.md](../docs/failover.md) has the rules. They replace those in [failover.md](failover.md).

## The problem

The second release answered "slow or dead?" with six signals and 15 timestamps, and ended a circuit when it guessed dead. When a CPU
ran short, the guesses made work, and the network stayed down. With 9,000 streams on three cores, an inbox that was away for 5 s left
19,563 of 24,000 messages unanswered.

It also charged an entry for each way in which it could fail a path. An entry found two more ways, and sent every message through its own
exit. The same score let an inbox, or mere load, drive users from honest entries.

Both faults come from acting on a guess. So now nothing that a client does about silence can harm the circuit, and the cause of a
failure no longer matters: an exit is tried through a second entry before it is given up.

## Results

Real processes ran on cores set aside on a busy 32-core machine, one run each. The first three cases come from `bench/scenarios`, played
with `--epoch 1m --probe-interval 24h --warm-up 35s`, and their figures for `faa8cd6` are from the runs that found the faults.

| case | `faa8cd6` | now |
| --- | --- | --- |
| `exit-pauses` for 2 s, two cores | 14,788 never answered | all answered, the slowest in 3.2 s; no circuit rebuilt |
| `gateway`, two cores | 1,177 circuits broken | the slowest in 1.1 s; no circuit rebuilt |
| `crowded-inbox`, three cores | 19,563 never answered | all answered, the slowest in 25 s; one new circuit for each stream |
| an exit is killed: p99 of those who used it, 40 relays on five cores | 1.71 s | 1.65 s |
| an entry is killed | 1.75 s | 2.13 s, since a beacon is asked first |
| 200 newcomers at a 4 Mbit/s entry, simulated: served in each 10 s | 92, 71, 0, 0 | about 120, 180, 300, 300 |

In the replay at peak load, which has no early data, a cut exit costs those who used it 2.51 s at p99, and a cut entry 2.49 s. That is
seed 3 of `TestFailoverAtPeak`, on which `faa8cd6` had 2.68 and 2.26 s.

The crowded inbox misses its aim of 10 s. Every stream still needs a new circuit and a new TLS handshake, and three cores take about 20 s
for them. A circuit that outlives its connection to the inbox would save the first part, and was not built.

| for the crowded inbox | longest wait |
| --- | --- |
| idle streams come back over 25 s (`2827fc9`) | never: 18,091 unanswered |
| over a minute; their old circuits end over a minute too; a late client paces its dials | 46 s |
| and a new circuit begins with one leg | 21 and 25 s |

## The slowest hundredth

On seeds 3 to 14 of `TestFailoverAtPeak`, a cut entry cost 1.94 to 2.63 s at p99 where `faa8cd6` has 1.60 to 2.08. A cut exit cost 1.81 to 3.35 s, for 1.81 to 2.61.

The round trips allow little less. The farthest users are 0.2 s from their entry, 0.4 s from their middles, and 0.6 to 0.8 s from the inbox, there and back.

- **An entry** costs 0.6 s of silence, a beacon's answer, the challenge, a stand-in's handshake and the message's own trip. That is about 2.0 s for them.
- **An exit** costs a trip to the middles for each of two witnesses, then the successor's TCP and TLS handshakes, and then the message. That is 2.2 to 2.6 s.
  A prekey saves one trip to the inbox, but the replay has none.

We traced every event of the 40 slowest streams in each run. The table counts messages that waited over 2 s, of about 11,100 struck by an entry's death and 17,600 by an exit's.
Each row lacks only that change. Builds draw different paths, which we guess moves a count by about a tenth.

| Without | Entry | Exit | The cause |
| --- | --- | --- | --- |
| Any of them | 271 | 461 | |
| A first window for new legs | 210 | | Timeouts on the dead path had left two cells, so a backlog took several round trips. |
| Asking the other middles at the first one's word | | 343 | They were asked only once the path was late. An earlier trial on one seed had missed this gain. |
| Keeping cells that overtake their build | | 245 | A lost Create took the first flight with it, which came again one cell a timeout. Waits over 3 s were 24 for 1, and one p99 was 4.07 s. |
| Starting the wait at a question | 44 | 255 | A question that had only just left counted as answered, which erased a middle's word. |
| Asking the middles for a busy conversation | | 253 | Eight cells in flight counted as a transfer. |
| A test of the path after 1 s | 50 | 242 | Once the exit had acknowledged a message, nothing happened for 4 s. This halves that wait, but it is rare. |
| Letting the entry choose among new legs | 50 | | The first cells took the fastest tier's leg, however far. Waits over 1.5 s were 1,154 for 981. |
| Pinging the entry for a late build | 53 | | We dropped this one, since it adds packets where newcomers queue. It was never committed. |
| None | 39 | 225 | |

The changes are `5de7633` and `ee59455`. Two more causes showed afterwards, each on one seed. One slow handshake with the entry made a stream disbelieve its middles for 4.3 s, which gave a p99 of 4.5 s (`a4420da`).
That mend at first ignored the path's own round trip too, so two lying middles would not have needed to delay anything (`03257d8`). And a relay's sweep dropped overtaking cells that were still young.

With 600 streams and slow entries, exits, middles or clients, relays send 12.0 to 15.0 packets a message, for 12.1 to 15.3 before. Goodput moved by -8 to +4%, on three seeds.
Quicker verdicts do cost successors where an exit is only just silent long enough. With every exit paused for 0.8 s in each 4 s, it is 25.8 packets for 22.5.

Of four fresh seeds, one has 2.69 s for an exit, where `faa8cd6` has 2.12. Three busy users make most of its slowest hundredth, and their successors took 1.9 to 2.3 s from the dial to the answer.

A sender whose receipt has come and whose reply is lost is an idle recipient. It waited for its next message or its heartbeat, which was up to 26 s for at most a message or two in a run. [It now tests its path](lost-replies.md).

## Steering

One exit in 20 is the entry's accomplice. The entry plays the worst policy that a search of 200 found, or one of nine fixed sabotages, on
every other circuit. The command is `go test ./lab/circuittest -v -run AccomplicesShare -steering-days 57 -search-rounds 200`.

| user | messages | the accomplice's share, over its fair one |
| --- | --- | --- |
| sends every 2 minutes | 41,040 | 0.99 |
| sends every 15 minutes | 5,472 | 1.02 |
| gives up after 1.7 s, and starts again | 8,208 | 1.09 |

Chance alone moves these by about 0.05. The sharper test counts draws: in over 1,000 searched policies, an entry never got a second one.
The searching exit did find faults. It held a message for 102 s by delaying the welcome, which renewed the deadline. Since that was mended
its best has been 114 s, and the rules allow 140 s.

## The second entry: warm, or on demand

`ba085e3` keeps the link warm, behind `-warm-second`. Each row is 100 simulated users, with relays 10 to 75 ms away
(`-run SecondEntryCosts -second-samples 100`).

| | on demand | warm |
| --- | --- | --- |
| the first entry dies: median and longest wait | 1.38 and 1.71 s | 1.32 and 1.55 s |
| it serves only probes | 1.88 and 2.35 s | 1.80 and 2.14 s |
| an idle hour and one message | 156 kB | 178 kB |
| other entries that see a user when nothing fails | 0 | 1 |
| and when the first dies | 2 | 1 |

On demand won. A warm link saves little, and shows both entries to every network, which is enough to recognise most users.

## Hiding the second entry from a network that is down

A client cannot tell a dead entry from a dead network without asking someone else, and asking its own second entry names the user.

- **A second entry that follows from the first** would add nothing to what the first reveals. But an attacker could try keys until both were its own.
- **One beacon for everyone** would learn every user's address, and would be asked by all of them at once under load.
- **A random beacon**, which was chosen, shows the address to one more entry now and then. It does not help against a network that blocks only the first entry.

## What doubt costs

In the replay, 600 streams send 1.8 Mbit/s, and entries and exits suddenly take 3 ms for each packet. These are Mbit/s carried in each 5 s from then on.

| client | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| the first version of this design | 0.38 | 0.11 | 0.08 | 0.03 | 0.05 | 0.04 |
| as it is | 0.79 | 0.51 | 0.81 | 1.45 | 1.77 | 2.13 |
| one that never doubts anything | 0.96 | 0.81 | 1.07 | 2.00 | 1.98 | 2.37 |

The first row also lacks later work on links and flows. Its main fault was that each user opened four links within seconds, to two beacons and two
more entries, and repeated their handshakes. It also learnt nothing from a silence that ended. Now a slow beacon makes the client more
patient, a silence lengthens the next limits, and only a long absence draws a third entry. So a sudden overload still carries less
than half of what the cores can for about 15 s, of which the client's doubts explain about a third.

## What failed

- **Testing a starved transfer.** The test is chat, so it overtook the transfer, and the circuit moved again and again. A stream's successor won in the same way.
- **Giving new legs time to answer whenever they were rebuilt.** An entry that kept forgetting the circuit put the test off for ever.
- **Blaming the present entry when a user gave up.** Just after a move that was the honest one, and the next run went back to the other.
- **Successors without early data.** They made a dead exit cost one more round trip than before.
- **Opening the second entry's link while the first is challenged.** It gave 2.01 and 2.25 s for 2.13, which is no gain, and was never committed.
- **Passing a term on without limit.** An exit that hung up after each receipt kept a stream for good. A term that has delivered after its time now ends.
- **Ignoring a middle's word while nothing was owed.** It speaks once, so a download waited 28 s for a dead exit.

## Wrong guesses

- That rebuilding was the cost of an inbox's restart. Closing 9,000 circuits at once was enough to bring the network down.
- That a successor could take a fresh draw. An entry could then end idle circuits until its accomplice came up.
- That one state machine would make the client shorter. It grew from 2,486 lines to about 3,100, since the test, the beacons and the queue of builds are new.
