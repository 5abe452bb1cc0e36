# Measuring capacity

**Problem.** Authorities probed in turn, so one link faster than a prober could pass for any capacity. Six unmodified relays on one
link won six times their share on real processes. The simulator had hidden it: its attackers never adapted, its shared links were
slow, and its service probes could not be recognised. We corrected it first. Figures are weight over true share at 20% noise, and
[simulator.md](../docs/simulator.md#results) has the current ones.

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

**What remains rests on history.** Say a rule forgives each relay a part *d* of its witnesses. An attacker with a part *x* of a drill can then
skip *d* of its pairs, and can frame anyone once *x* passes *d*. The best *d* fails at about a seventh of the true capacity. We get past that only
by holding honest relays at their long-term sizes. A founding has none, and churn wears them away: in `months` an eighth of the capacity passes
twice its share after about two weeks. The same argument applies to a freeze. We know of no rule that does better without an operator.

**The floor.** Pairs among accomplices cost nothing, and no pairing can avoid them unseen. That alone is 1.25 at a fifth. The margin of 1.1,
the chat credit, a lying authority and noise make it 1.4 to 1.6, against an aim of 1.3. A margin of 1.05 bought about 0.05, and we judged it too
tight for real links.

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

A cheat can drop its chat for the second and keep the credit. With chat at 7% of the bytes that is a few percent. With all chat it gains 2.1, and
3.4 as an entry. Crediting at most a quarter would end that, but everyone's chat must then be held to it: in the replay, messages in a drill waited
0.8 s longer and up to 3 s, which would set such a network's p99. We kept the waits. Timing service probes into drills might catch the cheat, and is not built.

## Service probes

Cutting a weight after one failed round made 4.4% of unchanged relays swing, because slow relays are overloaded by chance. So a first mild failure only
stops growth. The mark is relative to the side's usual rate, since in a real overload a fifth of all probes succeeded and a round was mostly luck.

A newcomer that served only probes passed 3.5 times its share on 2 of 10 fresh seeds, by growing through a round that it passed by chance. Growing
relays now get three times the probes, and a shortfall of five points pauses them: none of 100 seeds did. One seed in 140 then showed that a new
entry was cut by its entry weight too, which had brought it no load, and so kept twice too much.

An entry knows the authorities' addresses. One that gives users a tenth of its link keeps all its weight, unless probes come from elsewhere.
