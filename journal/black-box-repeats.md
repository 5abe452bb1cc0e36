# The black box follows a repeat to the number on its receipt

## The problem

`blackbox run --seed 7312 --for 100s --restores 14 --users 4 --bulk 1` reported two silent losses: "286 was read after 233" and "369 was read after 91". The stream's record shows that neither was one.

| Step | What happened |
| --- | --- |
| 1 | The source restarted from an old state, met a fork, and sent its keyed messages 222 to 233 again in places 234 to 245. |
| 2 | The store still had 225 to 233. So the repeats in places 237 to 245 got receipts with those first numbers, as `Delivery.Number` says. |
| 3 | A restore took them, and the source was told that 225 to 236 and 246 to 285 were gone. That names every message that it had a receipt for. |

The checker excused a repeat's place only while the store might hold the first message, and otherwise wanted the place's own number in a loss. No receipt had borne that number.

The same gap made it too lenient. Since it never saw a receipt for the repeat's place, it took any later store to be able to hold the repeat. That excused an untold loss of the first message, unless the service read past the gap.

## The rule

A receipt ends the message's latest sending, in whichever place that was. The service may leap over a repeat's place if the store may hold the message, or if the source has been told since the receipt that the number on the receipt is gone.

| Other option | Why not |
| --- | --- |
| Excuse every place that a repeat took. | It would pass a repeat that got no receipt, and a receipt for a first message that the store had lost. |
| Accept any telling of the first number. | A telling from before the receipt says nothing of that receipt. |
| Have the product name the places too. | A caller knows a message by the number on its receipt, and would be told of numbers that name none. |

## Tests

`TestEachPlantedFaultOfARestoreIsFound` keeps its cases and has eleven more, of which eight are faults. The old rule raised two false alarms on them, and missed "lost repeats untold and unread".
Only the stream's own events were kept from the failing run, so its restores were put back by hand. The old rule then reported the first leap and the new one none. With 229 struck from the telling, the new rule reported that message.
Seven kept records that had passed still pass, and three from before the mends of real silent losses still fail.
Fresh runs of seeds 7312 (twice), 8421 and 9157 pass. A seed does not fix the timing, and the three of them that were searched had no receipt under a first number, so they show only that the stricter rule raises no new alarm.
