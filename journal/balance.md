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

[Floors](crowded-entries.md) moved a sixth of a halved entry's clients for good, and left it at 83%. In the first design 44% used their second entry until it recovered, and they left only under half of the floor.

| | Before | Headroom alone | With sparing through any entry |
| --- | --- | --- | --- |
| `noisy-shifts`: circuits over 90% at any relay, and at an end | 5.9%, 3.0% | 5.7%, 2.7% | 4.5%, 1.7% |
| Clients moved for good | 2.5% | 2.3% | 0.25% |
| Clients that used their second entry for it | | | 5.7% |
| `flood-entries`: clients moved for good | 15.6% | 16.2% | 0.04% |
| Clients that used their second entry for it | | | 32% |
| The flooder's gain in traffic, and in clients at the end | 1.06, 1.22 | 1.07, 1.23 | 1.05, 1.16 |

The price is that the second entry, and the user's networks, see each other in use. Over a whole flood the flooder's entries so met more users than before, about 1.35 times their share by arithmetic, against 1.22.
No flood takes a user beyond its two entries, both of which a stall could bring out already.

The first design had two holes. It sent users to a second entry that had shrunk as well. And detours lead only away from the first entry, so a hostile second could have stalled every run until one drew its accomplice.
A stall there now lowers the user's stored floor, which ends the sparing until the first entry shrinks further.

### Only a witness may relieve

Since 1.35 is over the limit, the consensus now marks the named witnesses, and a user spares its entry only if its second is one. A halved entry so sheds about 30%.
Two other ways fell on paper. Sparing at the old floor meets as many users as leaving did, and more once relays [lower their claims](true-claims.md). Letting only a fifth of the users ever spare leaves an entry at 35% of its capacity fuller than before.

These figures include the claims. They are the users that the flooder holds at the end, with those that came to it and went home again, over its share.

| Flooder | Before | Now |
| --- | --- | --- |
| `flood-entries`, seeds 9501 and 9502 | 1.16 to 1.22 | 0.98 to 1.00 |
| `herding` with 1,500 relays, which floods for three days (9501) | 1.51 | 1.20 |
| `flood-entries`, if all of its relays are named witnesses (9501) | 1.32 | 1.53, of which it holds 1.28 |

So the price fell on the trust in witnesses, until [a ration](shedding.md) limited it. A flooder's share of the entries' weight also rises, from 1.23 to 1.34 before to 1.26 to 1.39, since its victims fall sooner. That reaches only the users who draw an entry meanwhile.

## A second exit for files

A term whose first exit is among the slowest tenth of the weight has a second draw. The question was which exit a file takes. These are the flow model's p99s with headroom, for the worse of seeds 9401 and 9402.

| A file takes | For slow first exits | For all |
| --- | --- | --- |
| The first | 6.3 s | |
| The larger | 7.9 | |
| The one with fewer files for its capacity, counted up to 100 Mbit/s | 7.8 | 13.5 |
| Each in turn | 5.6 | |
| The one with fewer files, and each in turn if they are level | 5.5 | 4.6 |
| **The one with fewer files, and the first if they are level** | 5.4 | 4.4 |
| The one that should finish it first, by their speeds so far | 5.3 | 3.6 |

We had expected capacities to help. But the weights have already allowed for them, so using them again overfills the large exits. Speeds gain nothing by default, and taking turns would give up a warm circuit.
So an app that sends one file at a time, or one list, stays on the first exit.

A hostile exit that every entry helps sees 1.09 times its weight's share of users, and 1.10 of bytes. With headroom that is 1.17 times its share of capacity for a witness. With two exits for all it is 1.96 and 1.91.
Without named witnesses, the second exit alone gives 6.5 s.

The replay's plain connections have no second exit, and its streams send one file at a time. So for these runs of `-messages -load 0.8 peak` we made every attachment an upload that starts when it is due.
They were not exact, and the luck of a heavy user's draw moves a p99 a long way.

| Attachments' p99, in seconds | 9501 | 9502 | 9503 |
| --- | --- | --- | --- |
| dadca897 | 22.7 | 20.7 | 16.9 |
| At "Let one connection carry the steps of many files" | 45.6 | 16.6 | 36.2 |
| **That, with a second exit for slow ones** | 26.9 | 22.9 | 35.1 |
| That, with two exits for all | 15.0 | 15.6 | 16.5 |
| A second exit for slow ones, and files share a circuit only once eight are open | 17.1 | 19.3 | 16.1 |

Files that share a circuit get one share of a full exit between them, which seems to cost a heavy user more than the second exit gains. So we tried three rules on later code, once for each seed.

| A small file shares a circuit | Attachments' p99, s | Small messages' p99, s |
| --- | --- | --- |
| **Always** | 36.4, 16.1, 17.4 | 1.1, 1.5, 2.7 |
| Within 100 ms of that circuit's first file, or once eight are busy | 15.3, 19.0, 26.7 | 2.0, 1.1, 1.6 |
| Only once eight are busy | 16.5, 16.1, 15.6 | 1.4, 1.2, 1.3 |

The first rule's two sets of runs differ widely, so only the worst seeds say much. The second is the commit "Give a small file that comes after a burst a circuit of its own".
With the third, 100 files of 1 kB took 2.0 times as long as one over 64 kbit/s, since each circuit costs a handshake. Letting files of up to 8 KiB always share made that 1.3.
But in one of its two runs on that line, 30 uploads of 20 kB took 496 s, where one file of their size took 101 s. We have not found why, so files still always share.
That rule is the commit "Share a circuit only for tiny files, or once eight are busy". It also opened one connection more than `TestTransfersTakeTurns` allows.

## What attackers gain

With every change in place we ran each attacker's spec again, on seeds 9501 and 9502. No mean gain in weight rose by over 0.02, except for two that vary widely between seeds: the links of `fat-link`, which stayed under 1.05,
and the probes-only newcomers of `prices`, from 0.74 to 0.87 up to 0.86 to 0.95. So we ran `po` on 24 new seeds. Its newcomers went from 1.09 to 1.04, and their peaks from 2.44 to 2.32. Its large founders stayed at 1.69.
The flooder of exits in `steering` went from 1.17 to 1.19 times its share of traffic. The simulator has no second exits, whose tenth would come on top for a relay that is no slow exit.

The table is from the first design of sparing. These are mean gains in weight, with the best epoch's in brackets. The spec `po` had 1,000 relays, 24 epochs and seeds 9301 to 9308, and its peaks have a standard error of 0.1.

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

Three drills would pause attachments for about 8 s of each hour instead of 2.6, hold chat back three times as often, and triple the padding. Only the last option met the goal, barely, and no attacker was run against it.

A second attempt, on seeds 1 to 8, did no better.

| Option | In time |
| --- | --- |
| Forgive a second silence from the eighth drill on. Identities that take turns then gained 1.58, over their bound of 1.55. | 47 of 60 |
| Let a size pass the relay's setting by a fifth, since exact settings read low | 62 of 80, or 66 with two drills |
| Overlook a large newcomer's silences for four epochs, with two drills or three | 65 or 70 of 80 |

So we kept one drill. On new seeds, 80 of 80 are in time with the simulator's default of 5% noise and 1% missed. With 20% noise and 2% missed, 182 of 200 are, and with a tenth missed 58 of 80.
Before these changes the last two were 191 and 65. The median weights are the same, and we found no cause for the difference.

A third look, on seeds 1 to 3 of `newcomers`, had 54 of 72 in time. The fall from 65 to 58 is only 1.3 standard errors. With that noise the relays that are in time settle at about 93% of the oracle's weight.
Half of the late ones settle just under 90%, and most others have the dips or the late start of missed drills. Reading all newcomers higher would raise cheats as much, so we changed nothing.

On seeds 9901 to 9903, 14, 18 and 17 of 24 were in time, where dadca897 had 17, 21 and 20. That is the third comparison that it has won, so we were probably wrong to call the fall chance.
The next step is to run these seeds without headroom, which favours witnesses over a new exit, and then without claims.

In the replay (`-seed 9711 -relays 30 -duration 18s -set '5s authority0 drill=1s' peak`), a drill stopped attachments for 2.5 s, and their backlog took 5 s more. That is 0.2% of an hour, or 0.6% with three.
Their p90 over the run rose from 2.5 to 4.4 s. Small messages' median rose by 65 ms in the drill's second, and none took 1 s.

## The goals, on seeds 9501 to 9503

| Figure | Goal | Before | Now |
| --- | --- | --- | --- |
| `noisy-shifts`: circuits over 90% at any relay | 3.5% | 6.3* | 2.6, 2.6 and 3.3 |
| At an end | 1.3% | 3.4* | 0.8, 0.9 and **1.7** |
| `flood-entries` (9501): clients moved, and the gain in traffic | 1%, 1.2 | 16*, 1.08* | 0.06, 1.03 |
| The flow model's p99 at load 0.7 | 7 s, and 0.6 of before | 10.2 | 5.2 |
| Its chat on full exits at load 0.65 | 0.5% | 1.7 | 0.4 |
| The replay's p99 at load 0.8 | 0.8 of before | 22.7 | **35.1** |
| With two exits | 14 s | | **16.5** |
| With two exits at load 0.5, and seven lines halved (9501 and 9502) | 8 s | 36.6 on the first | **34.1 and 21.1** |

A single figure is the worst seed's, bold ones miss, and a star marks seeds from 7201. A whole file cannot leave an exit that has halved, and the trials that met the last two goals cut files into pieces.
