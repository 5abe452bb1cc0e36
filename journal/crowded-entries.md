# Entries that keep clients they cannot serve

**Problem.** The design has clients keep an entry for months, even when it is overloaded. A lower weight then only slows
new arrivals. The simulator showed the cost:

- a probe-only attacker, cut to 1.1 times its share of weight, still carried 5.2 times its share of traffic;
- entries that stalled every circuit left 5.4% of clients without a path;
- after a fifth of the relays lost half their capacity, and two milder shifts, 10% of circuits crossed a full relay for
  the rest of the run.

| Option | Why not, or result |
| --- | --- |
| Clients leave an entry that refuses them | One relay's private behaviour would steer them, which the design forbids. |
| Publish a share of clients that should leave | Gentler, but it needs a new field and a rule in every client. Not built. |
| Publish no entry weight for 12 epochs | Traffic 1.3 times the share, 0.06% without a path, and 1% of circuits on a full relay after the first cut alone. |

We took the last. The decision is public, and needs most of the authorities to have measured the fall. An attacker who
can flood an entry that far could also knock it out of the consensus, but clients return from an outage and not from a
rest, so this does make flooding a way to move clients for good.

The price for honest relays is a dip: a resting entry's middle weight starts low and is bound by the growth limit, so its
weight takes from 14 to over 36 epochs to settle, where its capacity takes 1.

**A wrong first rule** compared an entry's clients with its capacity alone. A property test found two entries of a small
network sending each other to rest for ever, since each one's return made the position larger. An entry now rests only if
its own capacity has fallen.
