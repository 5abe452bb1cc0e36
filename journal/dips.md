# Dips in a line

## The problem

After [accounts](accounts.md) and [heirs](heirs.md), four figures still missed their goals. A 60-day flood gained 1.25 to 1.41 as entry, and witnesses that stayed held up to 1.39 times their share of users.
A line that halved each evening held 1.63 to 1.84 times its due at load 0.3, and 5.4% of unchanged relays swung by a fifth in a week.

One slow estimate had served two opposed ends. It kept a flood's victims low, which was bad, and an evening's line low, which was good. Evenings recur at the same hour, so they can have a rule of their own.

## What each change gains by itself

These runs chose the design, on seeds 1, 2 and 6841. The runs of `evenings` had 1,500 relays, those of `stayer` one authority, and those of `flood-months` 300 to 500 epochs.

| Change | Gain | Cost |
| --- | --- | --- |
| An hour that read low on three days is voted low | Evenings at load 0.3 fell from 1.84 to 1.45, with the third change in place. | It takes three days to learn. A flood at one hour for three days lowers its victim in that hour of the fourth. |
| A link that is back regains its earlier readings | The flood fell from 1.40 to 1.34. | Lines that change every second epoch hold 1.24 when low, not 1.16. Four kinds of renter moved by at most 0.02. |
| A change needs 5 standard errors, not 4.5 | Swinging relays fell from 4.6% to 3.1%. | With all the changes, `shift-half` settled in six epochs, not five, on one seed. |
| An entry's highest capacity rises over a day | With no attacker, the users being shed late in 60 days fell from 2.0% to under 0.1%. | An entry that shrinks in its first day sheds fewer users. |
| Absences and silences no longer add up to five | This mends a bug. An entry that came back from an outage and missed one drill was listed at 250 kbit/s, and all its users left for good. That moved 4 to 7% of all users in a month. | None that we saw |

Five true silences in a row still cost an entry its users. With a tenth of the drills missed, that moved up to 9% of the users in 60 days.

## Results

Seeds 6861 to 6863 were new, and each spec ran at its full size on fb4c8ed97.

| Spec | Result | Goal |
| --- | --- | --- |
| `stayer` | Witnesses hold 1.22, 1.17 and 1.22, and others up to 0.99. In the last six days 2.8 to 3.2% of circuits have a nearly full end. | 1.25 and 5% |
| `restarter`, one seed | 0.14 of its share of users, and 4.5% | No gain |
| `flood-months` | **1.29, 1.26** and 1.21 as entry. It holds 1.22 to 1.25 times its share of users, and meets up to 1.50. | 1.25 and 1.5 |
| `week-entries`, `week-exits` | Up to 1.15 and 1.12 | 1.25 |
| `hoard`, `lingering` | Means up to 1.15 and 1.11, and peaks up to 1.35 and 1.47 | 1.2 and 1.3 |
| `short-lived`, two seeds | Means up to 1.22, and peaks up to 1.31 | 1.3 |
| `sleepers` | 0.33 to 0.34, as before | |
| `evenings`, two seeds | Up to 1.26 when low, and 3.6% and 3.1% swing | 1.5 and 5% |
| The same at load 0.3 | **1.54 and 1.53** for three hours, and up to 1.34 for six. On the first seed that is 1.81 in the first three days, and so 1.34 afterwards. | 1.5 |

Newcomers that serve a tenth of their line peaked at 2.41 to 2.57, against 2.24 to 2.49 before on the same seeds. On the tuning seeds, runs that differed in one small rule ranged from 2.46 to 2.74.
In six honest specs with 1,000 relays, on one seed, variation rose by at most 0.1 points.
On seed 6861, `months-sixth`, `months-third`, `fifth-founders-crowd` and `fat-link` gained 1.07, 0.95, 1.04 and up to 0.98. Variation was at most 7.9% in `lossy`, `missing`, `competing` and `trunks`.

**The tuning seed 6841 is worse.** With one authority, a staying witness there holds 1.32, and 5.5% of circuits have a nearly full end late on. So those two goals are met on most seeds, and not on all.

## Options that lost

Commit 6b8ffc6e7 has the first two.

| Try | Result |
| --- | --- |
| No entry keeps much more of its former capacity than all entries have kept | The flood fell from 1.40 to 1.23. But a flooder that first shows twice its line for three days gained 1.56, against 1.53 without the rule. A renter with no flood rose from 1.07 to 1.16 as entry. |
| Entries that are no witnesses may be heirs, with three quarters of their odds by weight | Staying witnesses held about as much on two seeds of three. On 6841, late full ends fell from 5.5% to 4.7%. But users meet more strangers. |
| A link that is coming back doubles its size in each drill | The flood fell by 0.02 more, and renters rose by up to 0.03. |
| One good reading brings the earlier ones back, with that doubling | The flood fell to 1.30. But a line that changes every epoch would then be weighed by its high hours, just as a low one begins. |

**A wrong guess** was that heirs alone fill the witnesses that stay. About 0.1 of their gain came from users whom noise and outages had moved.

Users still meet about a sixth more entries than with the sixth release, all of them witnesses. That comes from an heir's keeping the old entry's time, and [fresh terms overfill the heirs](heirs.md#options-in-the-model-of-the-client).

## Rules switched off

Nineteen rules of the survey were switched off in turn. Those of the plan and the weights cannot go while older authorities must compute the same document.

| Rule | Without it |
| --- | --- |
| A named witness's margin over its best pairs; judging a drill again without the relays that proved next to nothing | No test failed. Cheats that deny pairs, with up to about a third of the capacity or as witnesses, gained within 0.06 of what they did. **Both are deleted.** |
| No line counts for over 16 medians in a founding | Beside 40 boasters, variation rose by 5 to 6 points. |
| More probes for suspects and for growing relays | Newcomers that serve a tenth gained 0.01 to 0.06 more. |
| One failed probe is chance | Of 24 newcomers, 13 had their weight within ten epochs, not 15, and two took 16. Real probes fail more often than the simulator's, so it stays. |
| A silent relay keeps most of its size | Three newcomers of 24 were not whole by the end, not two. That is no proof either way, and a silent relay needs some size. |
| A size is at most 1.25 times what was proved | The simulator shows nothing, but the bound on cheating witnesses rests on it. |
| Twelve others | A test of the survey failed for each. |

Two rules went and two came, so **there are still about 85**, where the aim was under 80.
