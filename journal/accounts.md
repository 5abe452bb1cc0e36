# An account for each relay, and a ration for cuts

## The problem

Longer runs of the simulator, with attackers that pass a line from one identity to the next, showed that a line could count any number of times.
A listed relay kept 250 kbit/s while it stayed in reach, even if it never answered a drill again. In `hoard`, a line of 20 Mbit/s lists twenty identities an epoch, and counted 10.9 times after 48 epochs.
A flood of entries gained too, since its victims went into debt for 96 epochs. The flooder so held down far more than it flooded.

## The rules

**An account** is credited with 9/8 of what each drill proved, and charged the weight that the relay had. No weight is made from more than a third of the balance.
All that a line's identities prove has crossed that line, so over time they have at most 9/8 of it, however the estimate is made.

- It lives in the agreed state, so a restart does not reopen it. Votes carry the last drill's readings as an addition. The credit is the highest that more than f votes report, so liars can neither raise it nor put off a charge.
- It limits the weight, and not the published capacity. So an empty account makes no entry shed its users, and a newcomer still starts at 21%.
- A relay with an empty account stays listed without weight, because one that answers through an entry [must stay listed](bugs/cut-off-quorum-unlists.md).

**The ration** lets service probes take at most a twentieth of a side from relays that have served that weight before. A relay loses that protection by strikes, which [a second pass](#a-second-pass) changed.

Both are rules 7, and the weights state is at 6.

## Results

Seeds 1 and 2 chose the design. "After" is the worst of seeds 6801 to 6803, or two of them for `flood-months`. "Before" is the sixth release on other seeds. These are mean gains, with peaks in brackets.
The specs are in `examples/sim`, and ran at their full size.

| Attack | Before | After | Which rule does it |
| --- | --- | --- | --- |
| `hoard` | 5.80 (10.9) | 1.16 (1.32) | The account |
| `short-lived`, one drill each | 1.59 (1.75) | 1.11 (1.29) | The account |
| `short-lived`, one in six silent | 1.21 (1.30) | 1.24 (1.31) | Neither. On seeds 1 and 2 it went from 1.24 to 1.23. |
| `lingering` | 1.36 (1.90) | 1.13 (1.58) | The account |
| `week-entries`, as entry | 2.13 (3.15) | 1.22 (1.36) | The ration. A prototype of the account alone gave 2.08. |
| `week-exits`, as exit | 1.42 (1.86) | 1.17 (1.31) | The ration |
| `flood-months`, users at the end | 4.62 | 1.45 | The ration. As entry it averages 1.42, which misses the goal of 1.25. |
| `sleepers` | 0.31 | 0.65 | The ration's price: they keep 0.7 of their weight for 19 epochs, and then none. |

Newcomers that serve a tenth of their line peaked at 2.23 to 2.49 before, and at 2.20 to 2.53 after, on the same four seeds. They start as before, so this is the runs' noise.

Ten honest specs ran at a sixth of their size, on one seed. In nine, variation and circuits on a nearly full relay rose by at most 0.2 points.
In `missing`, variation went from 8.5% to 9.9% on that seed, and from 8.7% to 8.1% on four more.

## Options that lost

| Try | Result |
| --- | --- |
| A prototype in which each authority kept accounts of its own, and lowered its votes | A restart reopened them. A newcomer started at 37%, so one that serves only probes peaked at 3.5. |
| No savings, to bound every epoch | Lingering peaked at 1.17, but 93% of honest relays swung, against 4%. |
| A credit of 17/16 | Taking turns still gained 1.22. |
| Only ending small identities' full start | Short-lived ones gained 0.79, but hoards 9.5. |
| No longer lowering an estimate for silences | `missing` improved by 0.3 points. But two identities that take turns got votes for twice their line, which nothing bounds until a quorum has upgraded. Only the rule that a present silence counts twice went. |
| No debt, and a cut in proportion | A flood of exits gained 1.89, since the cuts compound. |
| The ration without strikes | `week-entries` gained 1.14 against 1.15 with them (seed 1), but sleepers kept 0.72 for good. |
| Two strikes for a failure, up to 24 | Sleepers lost their weight in 12 epochs, but `week-entries` gained 1.70. |

**A wrong guess** was that the account would replace five rules. It replaced two, the double silence and the lasting weight of 250 kbit/s, so there are more rules than before.

## A second pass

Seeds 1 and 2 chose these changes, and seeds 6821 to 6823 judged them, together with [heirs](heirs.md), at each spec's full size.

| Change | What it gains by itself |
| --- | --- |
| A failed round's strikes go by the square of its shortfall, and the protection returns when they fade | `sleepers` fell from 0.65 to 0.33, where the sixth release has 0.31. A flood of entries no longer gains more as the weeks pass on seed 1, which it did because each victim sooner or later lost its protection for good. |
| A founder's account opens with 16 drills, not 8 | Half of the relays that swung by a fifth in `noisy` had run their accounts empty by missing a tenth of the drills. That figure fell from 5.9% to 3.4%. |
| A newcomer that its tier has no room for goes to the heaviest tier | Among eight relays of 5 Mbit/s it started at 1% of its weight, and had 18% after 20 epochs. It now starts at about a fifth. |
| A new entry's account no longer counts its two overlapping weights twice | Of 120 newcomers, 111 have their weight within nine epochs, where accounts had made that 85. The sixth release has 116. |

Strikes in plain proportion to the shortfall failed: a flooder gained 1.40 as entry, against 1.22 with the square.

| Spec | Worst of three seeds |
| --- | --- |
| `hoard`, `short-lived`, `lingering` | Means of 1.14, 1.24 and 1.11, and peaks of 1.28, 1.33 and 1.59 |
| `week-entries`, `week-exits` | 1.20 and 1.13 in the flooded position |
| `flood-months` | 1.25, 1.32 and 1.33 as entry, which **misses** 1.25. Seeds 6841 and 6842 later gave 1.41 and 1.29. Over all five it holds up to 1.42 times its share of users, and meets 1.65. |
| Newcomers that serve a tenth, on four seeds | Peaks of 2.24 to 2.44, where the sixth release has 2.32 to 2.71 |
| `noisy-shifts`, one seed | Lines that halve and return every 1 to 8 epochs hold 1.13 to 1.16 times their due when low. 1.4% of unchanged relays swing. |
| `evenings`, one seed | Lines that halve for three or six hours hold 1.32 and 1.17, and those that fall to a quarter 1.50. Over that week 5.4% swing, which **misses** 5%. |
| A smaller `evenings` at load 0.3, seed 1 | 1.63 for three hours, since such a relay is not full and so claims nothing |
| Nine honest specs at a sixth of their size, seed 6831 | Variation rose by at most 0.3 points from the sixth release's, and circuits on a nearly full relay by 0.1. |

What is left of the flood's gain is in the estimates. Its victims have 0.69 of their lines, where the flood itself would leave 0.80, because an estimate that has fallen recovers slowly.
That same slowness weighs an evening's line by its low hours, and the two histories look alike, so we left it.

On real daemons (`bench/weights.sh`, one run each), a hoard of 96 identities had at most 0.77 of its line. With the sixth release it reached 3.7 in 32 epochs, and was still rising.
A halved line with no users fell to 62% of its weight in three epochs, and to 54% in eight. A newcomer had 25% in its fourth epoch and 88% in its tenth.
A relay that had missed drills while it was still listed came back at 48%, and was whole nine epochs later.

**There are about 85 rules, where the aim was under 80.** No rule of the weights can go while older authorities must compute the same document.
Four rules of the survey serve only networks without witnesses. New ones must now be tests, but private networks that were founded earlier still rely on those rules.

## Costs, and what stays open

- Relays that starve their users in at most every second epoch, and are many, keep the ration's protection. The victims of a flood have the same history.
- Accounts go by drills. Where drills are rarer than epochs, a newcomer needs more epochs for its weight.
- Once a quorum has upgraded, an older authority stops voting. A network of four then has no slack until the last is upgraded.
- Spent identities still fill lines of the consensus, until it is full.
- [Floods still gain](bugs/cheats-gain.md).
