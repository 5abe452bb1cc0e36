# Tier shares, and room on slow relays

**Problem.** Load in proportion to capacity is right on average, but a slow relay carries few circuits, and one heavy
circuit can fill it. With true capacities at half load, 2.5% of circuits crossed a relay above 90% use. The target is 1%.
We expected the tier shares to be the lever, since they set how much of a circuit lands on a slow middle.

## The shares

Five seeds of six epochs, at 6,000 relays and half load, with the rest of the rules as they now are:

| Shares, slowest first | Circuits over 90% | At a middle | Most seats for a share of weight |
| --- | --- | --- | --- |
| 25/25/25/25 | 1.13-1.46% | 0.97-1.17% | 1.02 |
| 15/20/28/37 | 0.77-1.06% | 0.56-0.78% | 1.67 |
| 14/16/26/44 | 0.64-1.06% | 0.47-0.65% | 1.79 |
| 8/17/30/45 | 0.43-0.81% | 0.22-0.34% | 3.13 |

All four balance the bands alike, and are equally far from the oracle. The slowest tier's share decides both columns.
8% breaks the rule that seats stay within twice the weight, and so did 13% once the tiers drifted (2.06). Drift has taken
15% from 1.67 to 1.83, which would leave 14% no margin. We keep 15/20/28/37. The others are the spec's `tier_shares`.

## What did work

All at 6,000 relays, with one to three seeds and 24 to 96 epochs, so the rows compare only roughly.

| Change | Circuits over 90% | Spread between bands, points |
| --- | --- | --- |
| Weights equal to capacity | 2.6-2.8% | 0.6-2.1 |
| Relays under 20 Mbit/s are middles only, where that is free | 1.6% | 1.8 |
| and headroom of 400 kbit/s at 1 Mbit/s, falling as 1/capacity (6c27d7f) | 1.0-1.2% | 5.2-5.7 |
| or falling as its cube | 1.1-1.3% | 3.7-4.1 |
| or a flat 200 kbit/s | 1.0-1.1% | 4.1-4.3 |

Headroom trades one target against another: the bands must stay within 5 points. We kept the flat form, which is the
simplest and did best on both, with 4% for links of 5 to 15 Mbit/s. What remains is mostly the demand's tail. With the
heaviest circuit at 50 times the lightest instead of 200, 0.03% of circuits cross a hot relay.

**We have since removed the headroom** (857a7b7), because slow relays must also do their share. With a perfect split on `peak`, and on one
seed of 20 epochs at 6,000 relays and 20% noise:

| | Use at 1-5 Mbit/s, over the network's | Circuits over 90% | At a middle | Over 100% |
| --- | --- | --- | --- | --- |
| Headroom and reserve | 0.82 | 1.18% | 0.75% | 0.21% |
| Headroom alone | 0.82 | 1.32% | 0.77% | 0.30% |
| Neither | 0.91 | 2.06% | 1.37% | 0.37% |

0.82 left a real split no margin over the required 0.8. Most of the added heat is at middles, which a circuit can route round.

## A reserve on slow ends

On 60 real relays, the slowest attachments were those whose exit was under 8 Mbit/s.

| Reserve | Fastest exit at load 0.9, 60 relays | Variation at 6,000 | Honest capacity under half |
| --- | --- | --- | --- |
| None | 95% | 3.7-4.2% | 0.05% |
| 4 Mbit/s on every end (756d9c1) | 103% | 5.2-6.5% | up to 1.4% |
| Fading out from 12 to 24 Mbit/s | 100% | 4.0-5.6% | up to 1.7% |
| and at most 1% of a large position | 100% | 3.7-4.0% | 0.08% |

It is now at most 40 Mbit/s a position, so that it matters only in small networks. There it still pays: in the replay of `peak` at half load,
attachments' p99 was 5.8 and 4.0 s with it, and 18.3 and 5.9 s without. It costs the band of 5-20 Mbit/s about a tenth of its use.

## Small networks

A relay that is the entry of a third of all paths cannot be their middle. We first meant to correct each path's shares for
the relays that it excludes. Both ends are told the shares, so that would have told the exit about the entry. Instead a
dominant end lends less to the middle, and a path with a fallback leg shares by its middles' weights alone.
