# Leases, and what a late cell may cause

## The problem

When a CPU was short, delay made work. A timeout made every leg suspect, and suspects were pinged each second. Middles watched exits and warned
every idle circuit of a late one. An exit ended a circuit after 45 s of silence, or 100 s if it had noticed its own overload. In a surge of chat only
a sixth of the packets carried data for the first time, and the network stayed down after the load had gone.

The smallest case is a replay of 600 streams that send 200 messages a second through 6 entries, 60 middles and 4 exits, with `cpu=` set on the entries and exits.
Each figure is one exact run, with the client as it was before its own redesign.

| | 10 s at 4 ms a packet: p50, p99, relays' packets a message | 3 ms for good: goodput of 1.8 Mbit/s, unanswered |
| --- | --- | --- |
| The lease and no watching (`978728e`) | 2.3 s, 35 s, 26.9 | 0.3, 13,382 of 16,000 |
| And timeouts that send one cell (`8bc610a`) | 0.18 s, 12 s, 18.7 | 1.4, none |

So the lease alone keeps circuits and cures nothing. The work was in the timeouts. With both, waits were normal 10 s after the slow period.

## Options

- **Tell load from faults, and excuse load.** This was the old design: a jam needed two legs to report a queue, and had two exceptions so that middles could not feign it.
  Chat uses one leg at a time, so it missed 98% of the timeouts. A prototype added a flag for load and a fixed 5 s timeout, which gave relays more to feign.
- **Never ask which it is** (kept). Whatever a timeout does must be cheap enough for a queue, and enough for a fault. It sends one cell on another leg. That also asks a second middle
  about the exit, at no further cost. A leg is blamed only once another has overtaken it, which a queue on the whole path does not bring about.

A middle's word about the exit follows the cells that are stuck on its link, so it needs no list of who waits. An idle circuit hears nothing until it sends.
The price is that an idle recipient finds a dead exit at its next heartbeat, not in 2 s.

The lease has a price too. An exit holds a vanished client's window for 8 minutes, not 45 s. At 1 GiB, some 500 clients that vanish in mid-download
within that time would fill its cells (calculated). Evicting the longest silent circuit would mend that, and break the promise that no shortage ends one.

## Budgets by identity

One bucket for all handshakes let 20 Mbit/s of junk fail 12 of 40 dials. Half of the budget is now divided among the senders, and none fails.
Charging junk back along the path was rejected: a hostile exit could then get an honest entry shut out of a middle by calling its builds junk.

An entry used to refuse a client's legs past 200 a second, repairs included. They now wait. For one client with 5,000 streams whose entry restarts:

| rule | p99 in the worst 5 s | builds refused | broken |
| --- | --- | --- | --- |
| Repairs wait at 500 a second, and new circuits are refused meanwhile (`978728e`) | 30 s | 24,790 | 0 |
| Both wait, at 1,000 a second (`5953ed3`) | 1.6 s | 0 | 0 |

## What failed

- Repeats took the legs in the order in which they became suspect, so with all of them suspect they stayed on a dead one. An acknowledgement could also stay on a dead leg for ever,
  since nothing answers it. The property test found both. An answer to a repeat now takes that repeat's leg.
- The copies of a test arrive apart, which made the other legs suspect for a moment, and started the count of tests again without end.
- Putting off a timeout while two legs still deliver older cells changed no packet in two runs at 1.6 times the network's capacity, and was not kept.
- A circuit that outlives its connection to the inbox was not built. It needs generations in the stream, the pipe and the client, and saves about half of a rebuild's packets.
  Circuits that wait for a destination share one attempt instead, so a restart costs each stream one build.
