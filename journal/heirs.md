# Heirs for the users of entries that leave

## The problem

With 2% of the relays replaced each day and no attacker, an entry that stayed for 60 days held 1.6 to 2.1 times its share of users, and circuits with a nearly full end rose from 3% to 28%.
The users of an entry that left drew again by weight, also from the entries that already had their share.

**The real client was worse than the simulator's.** The simulator drew again at once. The client took its second entry, which it had drawn weeks before, so new entries got users later still.
A throwaway model of the client's rules, with 300 equal entries and 15,000 users, put three quarters of the users on entries that held over 1.6 times their share.

## The rules

- A user whose first entry has been unlisted for a day replaces it with an *heir*, which it keeps until the old entry's time would have ended.
- Heirs are named witnesses that have room, by the authorities' estimate of each entry's users. The consensus marks that room, and users draw by it. Weights do not change.
- A first entry whose time is up is replaced by a fresh draw by weight, and the second stays second.

New users still draw by weight alone. So a wave of them, or users who keep no state, cannot overfill a new entry, and an older client works as before.

## Options, in the model of the client

The figures are a stayer's gain after 60 and 180 days, the users on entries with over 1.6 times their share after 180 days, and the entries that a user met in those days.
Users are always online, and something shows them their second entry once in ten days. Three other kinds of user ranked the options much alike.

| Option | Stayer | Crowded | Entries met | Of those, no witnesses |
| --- | --- | --- | --- | --- |
| The sixth release | 2.17, 2.09 | 77% | 11.5 | 3.8 |
| Redraw a second entry that was never used, with no marks | 2.11, 1.98 | 72% | 11.0 | |
| Draw that by room, and keep the old entry's time | 1.48, 1.37 | 15% | 12.4 | |
| Any entry may be an heir, for 60 fresh days | 0.91, 0.87 | 19% | 12.4 | |
| Any entry may be an heir, for the old entry's time | 1.10, 1.11 | 2% | 13.6 | 4.2 |
| The second takes over unless it is full | 1.16, 1.25 | 4% | 13.3 | 3.5 |
| **Only witnesses, for the old entry's time** | 1.11, 1.16 | 7% | 13.5 | 3.4 |

Changing only the weights, which was the first plan, left a stayer at 1.94 after 60 days with the old client, since draws fill the second place.
By arithmetic it would also give new entries 1.9 times their share of the draws, which a cheat could have for good by starting again every 20 days.

Fresh terms overfill the heirs: none of their users leaves for 48 days, while the estimate assumes that they leave steadily.

## Options, in the simulator

| Marks | A staying witness, seeds 1 and 2 |
| --- | --- |
| One bit, for the emptiest eighth of the weight | 1.47, since one large entry's users all arrive at once |
| Each heir's room, with room for half of the waiting users | 1.32 |
| **Each heir's room, with room for them all** | 1.23 and 1.27 |

## Results

In `stayer`, on seeds 6821 to 6823, entries that stay hold 0.98 to 1.00 times their share of users, and witnesses that stay 1.19 to 1.26, which includes the users that others shed.
Circuits with a nearly full end average 1.8 to 3.4%, and 2.2 to 3.5% in the last six days. On the tuning seed 2 they reached 5.0%, and in `restarter` 7.0%, where they had been 27%.
That cheat, which starts new entries every five days, ends with 0.17 of its share of users, where it had 0.35.

Seeds 6841 and 6842 were run last. The first was worse: a staying witness held 1.39, and nearly full ends averaged 4.3%, with 5.5% in the last six days. So both goals, 1.25 and 5%, are missed on some seeds.

## Costs

- **A real user meets about a sixth more entries,** since it uses its second during the day of waiting. All the further ones are witnesses, and it meets a tenth fewer others.
- Witnesses hold about 1.1 times their share of users, and other entries half of theirs. Those lend the middle the rest.
- An entry that is unlisted for over a day loses its users for good.
- The odds of being drawn as an heir have no growth limit.
