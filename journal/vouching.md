# Junk that comes through an honest relay

[docs/circuits.md](../docs/circuits.md#limits) has the rules.

## The problem

Each relay had its own part of the next relay's handshakes and memory. But a relay cannot see inside the builds that it passes on. So a few clients could spend their
entry's part at a middle, and a hostile entry an honest middle's part at an exit. That relay's other users were then refused.

## Options

| Option | Against |
| --- | --- |
| Charge each refusal back to its sender | Builds that are sound but useless spend the part as well, and a sender that stays just under the rate is never refused. |
| On a warning, slow the heaviest senders | A part can be a quarter of a build a second or a thousand. No one pace of recovery suits both, and a gateway would stay slowed long after one warning. |
| Let each build say how busy its sender is | The next relay could tell senders apart at all times. |
| **Keep a reserve, which only builds that the passing relay vouches for may use** | It needs one bit on the wire, and a hostile next relay can ask for that bit. |

Only the last was built. It refuses nothing that was taken before, and does no work until a part is spent.

The bit says that a leg's sender has lately sent few builds this way. A hostile exit could flood through a guessed entry, and watch whether a victim's legs lose the bit.
Any rule that is fair among senders has that channel. Each sender is vouched for at least once in two seconds, so the exit has to keep up a flood through every entry that it suspects.
At the full size that floor is more than an equal part, so parts now follow capacity. By arithmetic, a fast middle's part then outlasts one hostile entry, and a slow one's may not. A circuit needs only one leg to reach its exit.

## Results

`lab/circuittest/passed_on_test.go` has 40 users dial during a flood, through the relays that it takes.
All four cases failed before, and now every dial is through within a second: junk through an entry, through a middle, through both, and one client that fills its entry's part of a middle's memory.
The case through both needed the middle to pass the exit's word on, and to count apart what the entry vouches for.

## Other budgets

A link's chat memory and a node's early resends now count for each listed relay over all its links, and one address gets at most half of a node's Resets.
Clients and circuits have no identity. So many of them can still spend an exit's budget for resends, fill its filter of early builds, or take the turns of strangers' probes. Each of those costs others time, and no circuit.
