# Shared limits, missed calls, and networks without witnesses

[witnesses.md](witnesses.md) left several faults. This entry records what mended them, and the aims that we could not meet.
Unless a row says otherwise, figures are from `lanternpost sim run lab/sim/specs/SPEC.toml`, as a range over three seeds that had no part in the tuning.

## Settings that are too high, behind a shared limit

**Problem.** `trunks-overclaimed` was 14 to 15% from the oracle. Printing each relay's part showed two causes. A founding shared a limit out by the settings, and named witnesses,
with their smaller margin, ended at 0.88 of their parts against 1.05 for the rest.

We first suspected the middle position, which carries nearly twice the error of the capacities. That only magnifies the two causes.

| Design (6103e0a has both) | `trunks-overclaimed` | Real relays in the replay |
| --- | --- | --- |
| Before | 14 to 15% | 11% |
| Founders first drill in eight groups, which finds their own lines | about 11%, on one seed | |
| That, and one margin for all | 5.8 to 6.9% | 5.0% |

The replay had 96 relays behind twelve uplinks, half with settings up to twice too high, and its figure is the distance of the votes from the lines' proportions. With true settings it is 1.1%, and was 1.4%. These are single runs.
A founding of 6,000 relays takes 264 s, where it took 200. The groups help only founders.

## Load beside another program's TCP

Users' bulk pushes the other flow back, and a drill that starts a tenth of a second later finds that room. These are means of 30 seeds of `TestLoadRaisesNoVote/tcp=1`, with standard errors of 0.007 or less.

| Pause before the drill | 0.1 s | 1 s | 1.5 s, which we kept | 2 s |
| --- | --- | --- | --- | --- |
| What load adds to the vote, as a part of the line | +0.013 | −0.004 | −0.031 | −0.042 |

One run varies by 0.03, so single runs still show a rise now and then. The price is that attachments pause for 2.5 s an epoch.

A transfer can also resume up to 0.9 s late. A sender at the least grant learns of the pause's end only by its next packets. Varying the drill's length showed the lateness rise from 0 to 0.75 s,
and a grant four times as large flattened that rise. This is why `TestBulkPausesForMeasuring…` once failed by chance. A report at the end of the pause took only part of the wait away, so we left it.

## Networks without named witnesses

We wanted an upgrade to need no step. These are 60 days of `months-sixth` under the policy `upgraded`, on seeds 821 and 822. The cheat had 17.5% of the capacity, and was listed before the upgrade.

| Who is a witness | Mean gain if it feigns pairs | If it also denies newcomers |
| --- | --- | --- |
| Senior relays, which others join in time (6b5cb5d) | 1.5 | 4.4 |
| Those listed at the upgrade, for good (6c82fc4) | 1.4 | 4.4 |
| Named relays | | 1.07 to 1.09 |

The cheat has about a quarter of each newcomer's pairs. Denying those outweighs the margin, so honest relays that leave are never replaced. A wider margin is free capacity for the cheat.
So an upgraded authority now refuses to start until witnesses are named (fed1d36).

A private network may still name none, because it then admits only its own hosts. One of those that joins after the founding with a sixth gains 1.32 to 1.36. One that is there from the start is not bounded.

## Missed calls

A silence was a zero among the readings, and readings are cut to their median. So after a founding of one drill, or any change of the line, one missed call left a quarter of the vote and two left nothing.
That fits a report of a capacity at a hundredth of its best, with short epochs and faults. We did not rerun that network.

| Design | Result |
| --- | --- |
| A relay starts with five pardons, and earns more | Identities that took turns gained over a fifth. |
| Silences kept apart from the readings, with the first two forgiven (3aec0f9) | Each return was forgiven anew, so runs of five gained 1.33. |
| No free start, and excess silences count twice (670b1d9) | Only 11 of 24 newcomers had their weight in ten epochs. |
| Only a present silence counts twice (3819873), which we kept | 17 of 24 did, against 18 of 24 before these changes. |

At 6,000 relays a new gigabit relay took 9, 11 and over 36 epochs, against an aim of 10. With 3aec0f9's rule it took 9 to 10 on other seeds. One or two early silences, or low first readings, cost a newcomer much of its growth.

## Quick falls against steady weights

With 20% noise and one reading an epoch, six epochs give a standard error of 9%. So at best three relays in four are within a tenth by then, and 95% takes about twenty readings.
Relays whose setting is exact also read about a tenth lower than those with room above, which a halved relay has. No test for a change mends either.

| Design, at 6,000 relays, on seeds 811 to 813 | Circuits over 90% use, `noisy-shifts`: mean; worst epoch | Relays that swing, `noisy` | Halving settles in 36 epochs |
| --- | --- | --- | --- |
| Before (c765393; swings on seeds 821 to 823) | 5.7 to 6.2%; 42% | 13% | no |
| Follow one low reading at once (d7bbedf) | 5.4 to 5.9%; 42% | 9 to 10% | no |
| Allow for readings that fall further than they rise (b766bd9), which we kept | 5.8 to 6.6%; 44% | 3 to 4% | no |
| Also leave small changes to the mean (f298fda) | 7.4 to 10.2%; 43% | 0.5 to 1.3% | no |

The aims were 1%, 5% and 1%. The worst epoch is the one in which the lines halve, which no drill can precede. In a run of 1,500 relays the oracle itself had 3 to 4%, and 8 to 10% in its worst epoch.
The last design nearly meets the aim for swings, but it took over 30 epochs to follow a fall of a fifth, against 12. Following one reading would let a flood of one second cut a relay.

## A rise in everyone's small messages

A relay holds its small messages to a sixth of its line in a drill. Crediting them instead would let a cheat drop them and gain 1/(1 − *c*), which is 1.67 when they are 40% of a line.
So some drills must hold them back. After a drill that held most of them, the next three are now left out. Weights then follow changes four times as slowly, and anyone who can fill a sixth of the witnesses' lines can bring that about.
