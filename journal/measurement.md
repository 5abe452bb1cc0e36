# Measuring capacity

**Problem.** Authorities probed in turn, so one link faster than a prober could pass for any capacity. Six unmodified relays on one
link won six times their share on real processes. The simulator had hidden it: its attackers never adapted, its shared links were
slow, and its service probes could not be recognised. We corrected it first. Figures are weight over true share at 20% noise, and
[results.md](../docs/results.md) has the current ones.

## Drills against authorities alone

Both designs are in 7aec9a2. The loser, with service probes that carry data and cannot be recognised, stays in the simulator as the
policy `alone`. On `fat-link`, two seeds:

| | Drills | Authorities alone |
| --- | --- | --- |
| 3 Gbit/s behind 100 identities: mean, best epoch | 0.9-1.0, 1.2 | 2.2-2.4, 7.5 |
| 1 Gbit/s behind 100 identities | 1.0, 1.1 | 1.0-1.1, 7.9 |
| Circuits over 90% use in the worst epoch | 2% | 50% |
| Unchanged relays moving by a fifth and back | 0.5-0.6% | 26-29% |
| Founding | 112 s | 11 minutes |

Service probes catch a cheat only once users suffer, so alone they bound it at about one over the load, and late. Drills won.

## A freeze against a bound on growth

Witnesses can lie, and from outside a liar and its victim look alike. The first drill (7aec9a2) answered a wide dispute by freezing
all weights. It seemed to hold to a third only because no simulated attacker used the freeze. Commit a355d85 has that rule with
attackers that do. One seed each, with one lying authority; 1,500 relays and 40 epochs for the freeze, 1,000 and 96 for the other:

| Attacker | Freeze weights | Stop the total from growing (a draft of 857a7b7) |
| --- | --- | --- |
| A twentieth, on shared links | 1.48 | 1.20 |
| A twentieth that denies most relays: an honest newcomer's weight | 0 | 1.0 |
| The same, after giving up three quarters of its links | 2.5 | 0.01 |
| A fifth, from the founding | 2.4 | 1.6 |
| A third, from the founding | 2.35 | 2.3 |

So the freeze let a twentieth of the network shut out all newcomers and keep capacity that it no longer had. Now only the sum of
the sizes stops, and weights go on following the evidence.

## Who witnesses whom

**Problem.** With everyone paired at random, a third from the founding gained 2.2, and an eighth that denied newcomers passed 2 in weeks. Printing each
side's part of the drills showed that 2.2 was no bound. Past 60% of a drill, an attacker's worst pairs are its own, and it had stopped only at the sum of its claims.

Say a rule forgives each relay a part *d* of its witnesses. An attacker with a part *x* of a drill can skip *d* of its pairs, and can shrink anyone once *x*
passes *d*. The best *d* fails at about a seventh of the capacity. So we changed who meets whom: relays that are young, or whose pairs fail, face only the rest. That never gives an attacker
more pairs with accomplices than chance does. With *D* of the drill doubted, and the attacker *u* of that and *v* of the rest, they fall by *D*²(*u* − *v*)².

| Attacker, with one lying authority; seed 701 unless marked | Pairs at random (c5cb114) | Doubted relays kept apart (40802e0) |
| --- | --- | --- |
| A fifth; a third, joining late, over four days | 1.40; 1.63 (seeds 301, 302) | 1.05; 1.01 |
| A fifth; a third, from the founding | 1.58; 2.22 (seeds 301, 302) | 1.53; 1.74 |
| Days to pass 2: an eighth; a sixth, denying newcomers | 18; 14 | over 60; 46 |
| The same: a third, joining late | 5 | 30 |
| A fifth that scatters its denials, over 60 days: mean, best epoch | 1.85, 2.2 | 3.47, 4.9 |

The last row is worse, probably because a doubted relay is forgiven half of its pairs. But with 40%, a fifth that denies newcomers shrank them all, and passed 4.
Each of these tries ran on 250 to 1,500 relays and one seed, and none was committed:

| Try | Result |
| --- | --- |
| Drop the bound on growth in a dispute | A late third gained 2.8 by day 35, against 1.7 in the same draft with it. |
| Doubt at most a third of a drill, or pair a quarter of the rounds at random | A fifth that denies newcomers passed 2 within 30 days. |
| Doubt the young before those whose pairs fail | A young third became all of its victims' witnesses, and moved 32% of clients, not 2%. But a late third gained only 1.5 by day 35, not 2.5. |
| Hold a size that any recent drill's best pairs confirm | A fifth that denies newcomers gained 1.7-2.1 by day 12, not 1.3-1.4. |

## What no rule of witnesses can do

These arguments assume an attacker whose links are as fast as the authorities', so that it passes their own probes.

- **A founding with any number of identities.** The attacker plays a whole network, in which the honest relays look like a small group of cheats that feign
  their pairs. The authorities see the same counts as if that were so. A rule that is safe in one case gives the attacker nearly everything in the other.
- **A third, for ever.** Pairs among accomplices are free, so a third of the capacity proves half of a drill, and looks like an honest half. It then denies all its
  pairs with the other. The halves are mirror images, so neither can be dropped. That frees its links to do the same again among the newcomers that replace honest relays.
  Only history delays it. We have no such proof for a sixth or a fifth, where better rules may exist.
- **An entry that serves only probes.** It sees each client's address, and every address of an authority or a relay is public. Middles could report what each entry
  sends them, but it can send its own traffic. Clients could complain, but anyone can be a thousand clients. They can only leave it, which they do if messages do not get through.
- **A relay that would serve half of its link.** Until it is offered more than half, it does exactly what an honest one does. Its link counts 1.03 times.

Users' traffic cannot be feigned, so service probes bound middles and exits in all four cases, but only at about one over the load.

**The floor.** Free pairs alone give an established fifth 1.25. The margin of 1.1, the chat credit, a lying authority and noise make it 1.53,
against an aim of 1.3. A margin of 1.05 bought about 0.05, and we judged it too tight for real links.

## How long to remember

Settling fast and holding still pull apart. Seed 701, on `noisy-shifts` and, for swings, `noisy`:

| Readings; a change that skips smoothing | Epochs to settle | Relays that swing | Clients moved | Circuits over 90%; worst epoch | Overweight when low |
| --- | --- | --- | --- | --- | --- |
| Two hours; 10% (9ce9c34) | 17 | 82% | 3.4% | 4.2%; 35% | 1.23 |
| Four hours; 15%, which we kept | 7 | 3.8% | 2.8% | 6.2%; 38% | 1.33 |
| Eight hours; 30% (af11830) | 16 | 0.6% | 1.7% | 9.0%; 40% | 1.54 |
| Four hours, with clients' floors up to 57%, not 60% (5db5093) | 9 | not run | 2.4% | 6.9%; 38% | 1.33 |

The short memory settles late because noise keeps it over 10% from the truth. The long one meets two more aims, but leaves half as many circuits again on full relays after a fall.
Of the relays that swing, about half share a link, and most others are under 20 Mbit/s. No memory helps the worst epoch much: a halved relay at half load is full before any document can follow.

## What failed on the way

| Try | Result |
| --- | --- |
| Publish 1.1 times the reading | Honest relays are capped by their settings, so only cheats got the tenth. |
| Hold any recent size that the best pairs confirm | An attacker's overshoot stayed for good: 1.95 at a fifth, not 1.8. |
| Size by the worst pairs alone | A twentieth kept every newcomer at 1% of its weight, for nothing. It is now 92%. |
| Excuse a pair whenever it is more usual for the peer | A third denied small groups free: 2.18 in its best epoch, not 1.91. |
| Drop old readings when three of six are low | Chance cut one relay in a hundred within four days. It takes five of six. |
| Smooth fully again five epochs after a step | A halving took 8 to 16 epochs to settle. With twelve it takes 8 to 12, against an aim of 6. |
| No smoothing of votes | 3% of unchanged relays moved by a fifth and back in a day. |

## Combining votes

The mean without each relay's f highest and f lowest votes stays in the honest range, and we thought that enough. But it forgives every identity
f honest authorities, so a link can serve different identities for different callers: 1.5 times with four authorities and one liar. Chance alone
did part of that, and took a late attacker with a fifth from about 1.45 to 1.7. Dropping the same f votes for all relays leaves 1.17. The price is that a liar
who is not among them can cut a few relays by up to 40%.

## Chat in a drill

A cheat can drop its chat for the second and keep the credit *c*, which multiplies its link by 1/(1 − *c*). An honest relay whose chat is neither credited nor held
reads low, which helps the cheat as much. Where all traffic is chat:

| Most credit | Gain: mean, best epoch, as an entry | Price |
| --- | --- | --- |
| Three quarters (before a83df56) | 2.1, 2.5, 3.5 | Only the busiest relays hold chat. |
| A fifth (500 relays; not committed) | 1.3-1.4, 1.5 | |
| A sixth, which we kept | 1.2-1.3, 1.3, 1.4 | Most relays hold chat for the second. In the replay a hold to a quarter added 0.8 s, and up to 3 s. |

So such a network gets one drill an hour from each authority, and probes that hold nothing. Service probes timed into drills would not do: a cheat can delay chat, as honest relays must.

## Service probes

Cutting a weight after one failed round made 4.4% of unchanged relays swing, because slow relays are overloaded by chance. So a first mild failure only
stops growth. The mark is relative to the side's usual rate, since in a real overload a fifth of all probes succeeded and a round was mostly luck.

A newcomer that served only probes passed 3.5 times its share on 2 of 10 fresh seeds, by growing through a round that it passed by chance. Growing
relays now get three times the probes, and a shortfall of five points pauses them: none of 100 seeds did. One seed in 140 then showed that a new
entry was cut by its entry weight too, which had brought it no load, and so kept twice too much.

About one seed in 500 still passes 3.5, at up to 3.6. We guessed that a lower start would end that, and went from 25% to 23% (0e3f2e2). It did not: 2 of 1,076 seeds passed 3.5.
Those relays had served all their load, which was light by chance, so they grow until it is not, wherever they start. Sixteen of them together stayed under 3.1 on 432 seeds.
