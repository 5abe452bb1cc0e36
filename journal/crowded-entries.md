# Entries that keep clients they cannot serve

**Problem.** The design has clients keep an entry for months, even when it is overloaded. A lower weight then only slows
new arrivals. The simulator showed the cost:

- a probe-only attacker, cut to 1.1 times its share of weight, still carried 5.2 times its share of traffic;
- entries that stalled every circuit left 5.4% of clients without a path;
- after a fifth of the relays lost half their capacity, and two milder shifts, 10% of circuits crossed a full relay for
  the rest of the run.

| Option | Why not, or result |
| --- | --- |
| Clients leave an entry that refuses them | One relay's private behaviour would steer them, which the design forbids. |
| Publish a share of clients that should leave | Gentler, but it needs a new field and a rule in every client. Not built. |
| Publish no entry weight for 12 epochs | Traffic 1.3 times the share, 0.06% without a path, and 1% of circuits on a full relay after the first cut alone. |

We took the last. The decision is public, and needs most of the authorities to have measured the fall. At first it came at
once, and we accepted that flooding could cause it. That was a mistake: see below.

The price for honest relays is a dip: a resting entry's middle weight starts low and is bound by the growth limit, so its
weight takes from 28 to over 36 epochs to settle, where its capacity takes 1.

**A wrong first rule** compared an entry's clients with its capacity alone. A property test found two entries of a small
network sending each other to rest for ever, since each one's return made the position larger. An entry now rests only if
its own capacity has fallen.

## Floods

We had guessed that a flood strong enough to cause a rest was as hard as knocking the entry out. Ordinary chat was
enough. In the outside audit's overload all three entries rested in turn, and for 50 s one held all the weight. In the
simulator rests fed on themselves: the moved clients crowded other entries, and 20 Gbit/s of flood (`herding`) moved
the mean client 12 times in three days. An entry could also lose its clients with no rest, by measuring low enough to
count as slow, or by a weight that rounded to nothing.

[Better probes](probing.md#chat-that-fills-a-link) were not enough. With them alone capacities held at 88% or more, and
an entry still rested, for failing service probes. A full entry refuses circuits just as a cheat does.

Two ideas fell on paper. An entry could say that it is only busy, but so would every cheat. It could rest only when it
lowers its own bandwidth setting, but a flood can do that too, by using up a traffic quota. What is left is time, and a
ration. Seeds 11 and 12, or 11 to 15 for the last row; commit b929e96 has the three middle rows behind a switch:

| Rule | Clients moved by short, small floods | By long, large ones | That attacker's clients, over its share | A probe-only cheat's traffic, over its share |
| --- | --- | --- | --- | --- |
| Rest at once (417f80e) | 41-47% | 124-125% | 1.9-2.0 | 1.2 |
| No rests | 0 | 0 | 1.2 | 4.7-5.0 |
| A ration alone | 14-15% | 15% | 1.3 | 1.1-1.2 |
| A grace alone | 0-0.2% | 89-93% | 2.5 | 1.0-1.1 |
| Both, which we took | 0-0.6% | 14% | 1.3-1.35 | 1.0-1.2 |

The specs are `herding-small`, `herding-patient` and `liars`. The grace is earned, so a cheat that never served has only
its first hour. The ration does not protect one user whom an attacker follows from entry to entry, so clients have a
bound of their own.

| Overloaded audit, `--seed 1 --for 60s --gap 1h --users 150 --bulk 20`, one run each | Lowest entry capacity | Entries that rested | Largest share of one entry (41% at first) |
| --- | --- | --- | --- |
| Before | 42% | 3 | 100% |
| Better probes alone | 88% | 1 | 56% |
| Grace and ration alone | 39% | 0 | 51% |
| Both | 86% | 0 | 47% |
| Both, with the later changes to links and service marks (f89bbb7) | 87% | 0 | 42% |

These runs are shorter than the first hour of grace, so only the simulator and unit tests reach the ration.

**What we tuned.** A ration of a tenth ran out under the five cheats of `liars`, and one of them reached 1.53, so it is an
eighth. Service ceilings outlast a flood by up to 128 rounds, and a flood that moved on put entry weights 57-61% from the
oracle's. Lifting ceilings once they hold back a quarter of a side made that 42-45%. While crowded entries waited, the others
lent more to the middle and then took it back, so 2.1-2.5% of them swung. Counting a crowded entry at its clients' need
brought that to 0.4%.

**The price.** When a tenth of the relays really halve, 2.6-3.5% of circuits cross a hot relay over the run, against
2.1-2.3% with rests at once. A cheat that stalls 15% of its circuits is forgiven sooner, and keeps 1.06 of its share, not 0.94.
