# Authorities whose clocks were fast

**Problem.** The clock of a network's only authority was eight hours fast for three epochs, and was then put right. The newest consensus started eight hours later, so no further one was signed, and every new source refused it.
Authorities can share a time server, so a quorum can have that fault at once.

| Option | Verdict |
| --- | --- |
| Let the next consensus start before its parent | Every released reader refuses that. |
| Let readers take a consensus from the future | It needs new clients, and the network would keep that one consensus for as long as the clock had been ahead, which may be years. |
| **Never let an authority's time fall behind its newest consensus** | Relays and clients of every release already follow the authorities' signed time. |

Only the last was built. On real daemons, epochs went on without a gap, and a new source delivered in 0.5 s.

**Cost.** The network's time stays ahead. It gives back only the seconds that each vote takes, and up to an epoch when the authorities restart. Until then, `authority status` and clients report their right clocks as behind.
