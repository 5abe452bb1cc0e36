# Replies that a client's chat has earned

## The problem

In [a rehearsal](full-size.md#the-fourth-rehearsals-questions), three of twelve loaded machines lost half of every core for two minutes. After a minute, nearly every machine had users whose messages took over 6 s, and the p99.9 was 29 s.
It began near a change of epoch, so we first blamed the consensus. But every host had built circuits in every epoch.

A replay with a slow gateway showed it, and only if its busy conversations had replies. A client [keeps its chat's window and class](short-cpu.md#busy-conversations-behind-a-late-node) behind a node that is short of CPU.
The exit did not: it cannot tell small messages from a file, and is told nothing of the client or its entry. So replies backed up, were written in long runs, went as bulk and were shed, which kept them backed up. Receipts waited behind them.

## Options

- **Tell the exit.** It could then match busy spells to an entry, or to a gateway's other circuits. Not built.
- **A least rate for every stream.** A gateway's thousand downloads could then not be shed. Not built.
- **Follow the client.** Each byte that comes as chat earns two of answers, which stay chat and may have 40 cells in flight. A stream saves up 32 KiB at most, and spends at most 32 KiB a second. A download's request earns almost nothing. We kept this.

| | Before | After |
| --- | --- | --- |
| Replay, three users with ten messages a second at a gateway that takes 2.1 ms a packet: p99 | 681 never answered | 2.3 s |
| Seeds of that replay with a p99 under 4 s | 1 of 7 | 7 of 7 |
| The rehearsal, once each on different machines: worst p99.9 in 12 s | 29.5 s | 3.0 s |
| Its small messages unanswered 5 s after the end | 305 | 0 |

## Left

Replies that are steadily more than twice as large as their questions can still back up in this way.
