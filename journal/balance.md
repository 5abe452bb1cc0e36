# Ends that are full while others idle

**Problem.** At load 0.8 a third of the circuits have an entry or exit that is over 90% full. Weights are not the main cause: up to load 0.7 the oracle's do no better.
Heavy users are bound to one small end, and users stay on an entry that has shrunk. Every remedy moves traffic, so each has a price in what a hostile relay can gain.
Our limits were 1.2 times a relay's share of capacity, and no gain at all for a cheat that serves only probes.

The simulator's figures are from seed 9101 unless others are named. Attackers' specs ran with 15,000 circuits and at most 36 epochs, and `months-*` with 5,000 and 120. So few circuits overstate how full relays are, and make the gains in traffic noisy.

## Headroom for exits

What an exit draws varies by about the square root of its load, so each leaves that much free. The p99 is of attachments, in a flow model with 6,000 relays at load 0.7, for the worst of three seeds.
That model is optimistic, and at about 600 lines for one figure we did not keep it.

| Option | p99 | Who gains |
| --- | --- | --- |
| Only the reserve of slow ends (dadca897) | 10.1 s | Nobody, beyond 1.01 |
| Every large exit takes the freed weight (seeds from 7101) | 6.4 s | Any gigabit exit, 1.07. A cheat that serves only probes can be one. |
| Only exits with a long record take it | Not built | The same, for a cheat that waits. |
| **Only named witnesses take it** (seeds 9101 to 9103) | 6.3 s | Witnesses, 1.07 and at most 1.09 |

Shares add up to one, and a cheat can imitate any exit but a witness. Witnesses are the fastest relays and are trusted about their capacity already, so the restriction costs nothing that we could measure.
Circuits on a full exit fell from 4.5% to 2.3%. Exits under 20 Mbit/s carry 0.75 of their share, down from 0.89. In the first trials, headroom on entries made a halving worse.

On the real code the gain is less than the noise. In the replay (`-exact -relays 90 -load 0.7 -duration 20s peak`, seeds 9101 to 9103), the p99s went from 7.2, 10.8 and 14.5 s to 8.8, 7.6 and 12.5.
The replay names no witnesses, so for these runs we named the largest relays, with two thirds of the capacity. Its runs are shorter than a term, so it cannot show sparing.

A property test found that share caps undid the restriction. What a cap took back from a witness raised all the others by 1%, so such a witness now gets nothing.

The rule is number 5. It applies in each epoch in which a quorum of the votes names it, so a liar can withhold it while an honest vote is missing. That only brings back the earlier weights.

## Sparing a shrunken entry

[Floors](crowded-entries.md) moved a sixth of a halved entry's clients for good, and left it at 83%. Now 44% use their second entry until it recovers, and they leave only under half of the floor.

| | Before | Headroom alone | With sparing too |
| --- | --- | --- | --- |
| `noisy-shifts`: circuits over 90% at any relay, and at an end | 5.9%, 3.0% | 5.7%, 2.7% | 4.5%, 1.7% |
| Clients moved for good | 2.5% | 2.3% | 0.25% |
| Clients that used their second entry for it | | | 5.7% |
| `flood-entries`: clients moved for good | 15.6% | 16.2% | 0.04% |
| Clients that used their second entry for it | | | 32% |
| The flooder's gain in traffic, and in clients at the end | 1.06, 1.22 | 1.07, 1.23 | 1.05, 1.16 |

The price is that the second entry, and the user's networks, see each other in use. Over a whole flood the flooder's entries so meet more users than before, about 1.35 times their share by arithmetic, against 1.22.
They hold no more at any time, and no flood takes a user beyond its two entries, both of which a stall could bring out already.

The first design had two holes. It sent users to a second entry that had shrunk as well. And detours lead only away from the first entry, so a hostile second could have stalled every run until one drew its accomplice.
A stall there now lowers the user's stored floor, which ends the sparing until the first entry shrinks further.

## What attackers gain

These are mean gains in weight, with the best epoch's in brackets. The spec `po` had 1,000 relays, 24 epochs and seeds 9301 to 9308, and its peaks have a standard error of 0.1.

| Attacker | Before | Headroom alone | With sparing too |
| --- | --- | --- | --- |
| Newcomers that give users a tenth (`po`) | 1.14 (2.40) | 1.11 (2.42) | 1.07 (2.31) |
| Large founders that give users 55% (`po`) | 1.66 (1.70) | 1.66 (1.69) | 1.66 (1.70) |
| Gigabit lines (`prices`) | 1.05 (1.13) | 1.05 (1.13) | 1.03 (1.11) |
| Entries that recognise probes (`liars`) | 5.71 (9.20) | | 5.62 (9.19) |
| `fifth-crooked-witness` | 1.31 (1.38) | | 1.30 (1.36) |
| `months-sixth`, the worst of four seeds | 1.10 (1.25) | | 1.09 (1.24) |
| 3,000 on a link (`beyond-limits`) | 1.11 (1.27) | | 1.12 (1.40) |
| A flood of newcomers (`liars`) | 0.98 (1.22) | | 1.02 (1.32) |
| 1 Gbit/s (`fat-link`) | 1.01 (1.29) | | 0.96 (1.08) |

No other attacker's mean gain in weight rose by more than 0.01. The last three serve almost only as middles, whose weights neither change touches. We take their peaks, which moved both ways, for the noise of one seed.

## Newcomers: not solved

We wanted a new gigabit relay at 90% of its weight within ten epochs in nine cases of ten. These are 60 newcomers among 1,500 relays, on seeds 9201 to 9206, with 20% noise and a tenth of the drills missed.

| Option | In time |
| --- | --- |
| One drill an epoch | 45, or 57 if only 2% of drills are missed |
| Forgive exactly a sixth of the drills, without rounding down | 45 |
| Three drills an epoch, in the model only | 48 |
| The same, and a newcomer is not listed while silences hold its estimate under 80% of its last reading | 54 |

On `newcomers`, three drills gave 18 of 24 against 17. An earlier seed's 23 had been luck.
With one drill, the late ones have the dips that missed drills cause, and forgiving more is just what identities that take turns on a line would gain.
With three, most start at 3 to 17% instead of 21%, since a silence in their first epoch counts twice, and the growth limit then holds them.

Three drills would pause attachments for about 8 s of each hour instead of 2.6, hold chat back three times as often, and triple the padding. Only the last option met the goal, barely, and no attacker was run against it. So we kept one drill.
