# A ration for the clients that entries shed

**Problem.** With [sparing](balance.md#sparing-a-shrunken-entry), a flooder whose relays are named witnesses met 1.5 times its share of users in a day. Our limit is 1.2.

About 1.12 of that needs no flood. With 20% noise its witnesses read higher than the average relay, and a run with two epochs of flood gave 1.09 to 1.14.
The rest added up. Each user judged its own entry alone, and the flooder moved on every four epochs, so a quarter of all users had soon used their second entry. Only witnesses took them.

## Options

A relay meets its share of all the users who are ever shed. So only a limit on their number bounds its gain, and only the authorities can count them.
The first column is `flood-entries` with `witnesses = 100`. The second is the percentage of circuits with a full end in `noisy-shifts`, on four of the worst of seeds 1 to 16.

| Option | Users met | Seeds 5, 12, 14 and 15 |
| --- | --- | --- |
| Each user decides | 1.46 to 1.52 | 1.57, 1.35, 1.30, 1.15 |
| Only a fixed part of the users ever spare | Not built | A halved entry would run at about 90%. |
| The authorities shed in proportion to the fall, from a ration of 10% | 1.17 to 1.22 | 1.40, 1.29, 1.17, 1.05 |
| The same from 7% | 1.14 to 1.19 | 1.45, 1.34, 1.27, 1.88 |
| 7%, and every entry sheds less | | 1.67, 1.56, 1.50, 1.27 |
| **7%, and large entries shed less than small ones** | 1.14 to 1.19 (new seeds) | 1.28, 1.35, 1.24, 1.17 |
| The same, with all 7% fuller | | 1.46, 1.52, 1.33, 1.48 |

Letting any second entry relieve would make the ration go a third further. We did not, since a stranger would then gain what only a trusted relay does.

**What failed.** At first an entry was charged by the authorities' usual estimate of its clients. A property test shed 11% from a ration of 10%, because other entries' outages pull that estimate towards a victim's lowered weight.
The charge now follows the estimate's peak.

## On new seeds

| Seeds 9701 to 9703, or the first alone | Before | Now |
| --- | --- | --- |
| Users that a flooder's witnesses meet in a day | | 1.17, 1.14, 1.19 |
| The same if its relays are no witnesses | | 1.00 |
| Its witnesses, in three days (`herding`) | 1.79 | **1.31** |
| `noisy-shifts`: circuits with a full relay | | 2.6, 2.9, 2.8% |
| With a full end | | 0.8, 1.1, 0.95% |

So a long flood still passes the limit, though dadca897 gave 1.52. Only 5% of the users were shed in it. We take the rest to be users who drew an entry while the victims' weights were down.

We ran the 15 other attackers' specs before and after on seed 9701, with at most 40,000 circuits and 36 epochs, or 120 for `months-*`. Two mean gains in weight rose by over 0.01.
They are the smaller link of `fat-link`, from 0.92 to 1.08, and the probes-only newcomers of `prices`, from 0.70 to 0.82. Both [vary widely between seeds](balance.md#what-attackers-gain), and neither can receive a shed user.

**The price.** A flood uses the ration up, and it comes back only as clients expire. Entries that shrink meanwhile keep their users, down to 30% of their capacity.
Under `flood-entries`, 18 to 20% of circuits had a full end, against 17 to 19% on other seeds before.

## A flood that lasts for months

We had thought that a longer flood would level off near 1.4. It does not. In `flood-months`, witnesses with 4.6% of a network of 500 relays flood for 60 days, and on seed 1 they meet 3.76 times their share of users.
They hold 3.47, against 4.51 with dadca897. On seeds 9901 to 9903 they hold 4.14, 4.14 and 4.65, against 4.28, 4.13 and 4.80, so the fault is older than sparing.
With the users who came only to spare their own entry, they meet 4.45, 4.64 and 5.17.

**Cause.** A flooded entry fails its service probes. Four epochs of that cost 24 credits, so an entry that is hit again soon goes into debt, and stays cut for 96 epochs after the flood has moved on.
The flooder so holds down many more entries than it can flood, and new users draw from the rest.

These are single runs on seed 1. The flood is `flood-months` with 240 epochs and an `entry_lifetime` of 240 hours.
The cheat is six witnesses' entries of 50 Mbit/s that give users a tenth. They join 300 relays in epoch 4 of 96.

| Option | Users that the flooder meets | The cheat's mean gain in weight |
| --- | --- | --- |
| **Today's rules** | 2.34 | 0.81 |
| No entry goes into debt, so it keeps 40% while it fails | 1.38 | 3.57 |
| The same for witnesses only | 1.42 | 3.57 |
| A witness is cut as deeply as today, but only until it passes a round | 1.66 | 2.72 |
| An entry's weight falls only as fast as its clients expire | 1.08, and 1.17 over 60 days | 2.72 |

The fourth is the commit "Let a witness's entry owe no debt". Only the last meets the limit, and it goes on sending new users to an entry that serves nobody. It also keeps each entry's highest weight, which flatters its figure.
Every option lets a cheat gain, so we changed no rule.

**What to try next.** A flooded entry's drills should fall with its service, while this cheat's stay high. So waive the debt only for a round in which the drill fell too, and test a cheat that feigns that.
The second row suggests that this would reach about 1.4. To get lower, new users must still draw a flooded entry, as in the last row, so try that rule under the same condition.

**Ordinary dips use the ration up too.** With no flood, but 20% noise and a tenth of the drills missed, 6.7% of users spared their entry in 60 days, and 7.6% left it for good. The same witnesses then met 1.16 times their share.
