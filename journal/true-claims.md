# A relay that lowers its own claim

**Problem.** Drills take two or three epochs to show a halving, and a line that changes in every epoch kept 1.6 times its due in its low hours. The relay's controller knows within seconds.
But whatever lowers a relay's weight, a flooder can use against its rivals.

## Designs

All relays are drilled in the same second, so an attacker can spoil only as many readings as its bandwidth covers at once. A claim must not be much cheaper than that. The first three designs fell on paper.

| Design | Outcome |
| --- | --- |
| The relay lowers its `bandwidth` for four epochs, as our first model did. | A flooder can move on every few minutes, and hold down dozens of times its own bandwidth. The setting also limits the next drill, which then cannot show that the line is sound. |
| It holds the claim twice as long after each relapse. | That suits a line that alternates, and a flooder even better. |
| It goes by its controller's rate alone. | Handshakes and tiny packets fill a CPU with little bandwidth. |
| **The claim is a field of its own, and stands only while the relay is full. It has a lasting effect only if the drill before or after it agrees.** | Votes are cast at the same time too. So a flood must fill a third of the minutes before one, and a drill's second as well. |

A look at a relay that is short of CPU counts only if the process got under 80% of the most CPU time that it has had, up to one core. Strangers can add work, but cannot take time away.
The price is that a relay which starts under a new quota makes no claim, and one on a busy machine misses some looks. Drills still find those.

## Real processes

    go run ./bench/scenarios exits-shrink DIR
    lanternpost testnet run DIR --epoch 30s --probe-interval 30s --turnover 30s

Six exits of 10 Mbit/s were published at about 9.2. In place of a CPU quota, we pinned the third to one core beside a busy loop, with a niceness of 17. These are the published capacities in Mbit/s, in the epochs after the change.

| Exit | Its first claim | With claims | Without |
| --- | --- | --- | --- |
| Halved | After 11 s | 6.0, 4.8, 4.8, 4.8, 4.6 | 9.2, 3.2, 3.2, 3.2, 3.3 |
| Halved in every other epoch | After 6 s | 4.6, 4.6, 4.5, 4.5, 4.5, 4.4, 4.4 | 8.8, 3.8, 4.8, 5.0, 5.2, 5.4, 5.5 |
| Starved of CPU | After 21 s, just past a vote | 9.1, 4.6, 4.5, 4.3, 2.8 | 6.6 as before, and then unlisted |

Each column is one run, and the one without claims shared its cores with much else. In three runs with claims no unchanged relay made one.
In one of them, whose cores were as overloaded, the halved exit was seldom full and made none either.

**What failed.** At first a look was full if half of its glances were, and short bursts made a line of 5 Mbit/s claim 2.7. We then counted the controller's rate as carried, and the starved relay claimed nothing,
since that rate swung to twice what it moved. Now three glances of four must agree.

## The simulator

This is `noisy-shifts` with 1,000 relays, 36 epochs and 2% of the lines in each rhythm, on two seeds. The relay's part is a model there, and the authorities' is the real code.

| | Before | With claims alone |
| --- | --- | --- |
| Weight in the low hours over its due, for a change in every epoch | 1.57 to 1.69 | 1.10 to 1.13 |
| In every second | 1.21 to 1.24 | 1.10 to 1.12 |
| In every eighth | 1.30 to 1.32 | 1.14 |
