# Entries that keep clients they cannot serve

**Problem.** Clients keep an entry for months, so a lower weight only slows new arrivals. When a tenth of the relays halved, about 8% of
circuits crossed a full entry for the rest of the run. But whatever moves clients, a flood can use to steer them.

| Option | Result |
| --- | --- |
| Clients leave an entry that refuses them | One relay's private behaviour would steer them, which the design forbids. |
| Publish no entry weight for 12 epochs, at once (417f80e) | Short floods moved 41-47% of clients, and long ones each client more than once. The moved ones crowded other entries in turn. |
| The same after up to 12 earned hours, and rationed (b929e96; released in 8b727a2) | Long floods moved 14%. But a real halving moved 11% of clients, and weights took 28 epochs or more to settle. |
| Never move them (7aec9a2) | The simplest, and no flood steers. An entry that falls to a tenth keeps everyone for 60 days. |
| Each client draws a floor under its entry's capacity (86c9136) | Halving a tenth moves 1.0-2.3% of clients, and leaves about 3% of circuits on a full relay. Large floods move 12-15%. |

We took the last, and later added [sparing](balance.md#sparing-a-shrunken-entry). It needs no state at the authorities and no dip in weight, and moves only as many clients as the fall requires. It follows
the measured capacity and not the weight, since a flood fails service probes far more easily than it lowers a drill.

Floors reach 60% of the capacity. By arithmetic a halved entry then loses a sixth of its clients and runs at 83%. A higher floor would cool it
further, but we aim to move under 2% of all clients.

**Wrong guesses.** We thought that a flood strong enough to move an entry's clients was as hard as knocking it out. Ordinary chat was enough: in one
overload all three entries lost their weight in turn, and for 50 s one held it all. An entry could also lose its clients by measuring low enough to
count as slow, or by a weight that rounded to nothing. Now an entry that has weight always keeps some.

Two ideas fell on paper. An entry could say that it is only busy, but so would every cheat. It could shed clients only when it lowers its own
setting, but a flood can do that too, by using up a traffic quota.
