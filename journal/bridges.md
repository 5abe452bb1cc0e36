# Bridges: reaching the entries from a watched network

[docs/bridges.md](../docs/bridges.md) has the rules.

## The problem

Entries are listed in public. A censor can block them all, and an employer who sees one connection to an entry knows who uses Lanternpost.

## Options

| Option | Against |
| --- | --- |
| Unlisted entries, as in Tor | They would need keys, weights and a place in the rules for paths, and middles would have to accept strangers. |
| A proxy that carries today's TLS tunnel | A connection for each entry, with a second handshake inside it, which costs a round trip and has a pattern of its own. |
| **A keyless forwarder of datagrams** | It sees all that the user's network saw. |

Only the last was built. Nothing else in the network changes, and the failover rules already allow for a hostile network.

## What it costs

`bench/bridge/run` uses twelve relays of 50 Mbit/s, 30 ms apart, and a 40 ms round trip to the first host. These are its three rounds, on three cores of a busy machine, with 300 warm messages for each figure.

| Way in | Start to first receipt, median ms | Warm median, ms | Warm p99, ms | 20 MB up, s | 20 MB down, s |
| --- | --- | --- | --- | --- | --- |
| UDP | 420, 417, 418 | 223 to 224 | 239, 236, 239 | 4.4 | 13.0, 12.8, 13.0 |
| nginx | 557, 552, 562 | 225 to 226 | 238, 236, 243 | 4.4 to 4.5 | 13.1, 13.0, 13.2 |
| Caddy | 557, 556, 558 | 225 to 226 | 240, 246, 243 | 4.4 to 4.5 | 14.4, 13.0, 13.3 |
| obfs4proxy | 560, 557, 562 | 225 to 226 | 239, 240, 249 | 4.5 | 13.0 |

A start costs three more round trips. An earlier round gave nginx a p99 of 258 ms, and UDP 244. Downloads are slow here by every way in, for a reason that we did not trace.
The bridge stood beside its entries, and its TCP path had no loss and no window. With distance added, a prototype's replay of `peak` went from a p99 of 645 ms to 662 for bridges in the user's region, 690 for European ones and 874 for Asian ones.

In `bench/bridge/check`, a `send` takes about 0.5 s, and 1.5 s if its first bridge hangs.

## Choices

- **A bridge is judged by its links' answers.** A ping would pass a bridge that answers and forwards nothing, and any bytes would pass one that sends junk. It cannot forge an entry's packet.
  After two silent seconds the client looks for another, and keeps the old one until that greets. The wait doubles for each round in which all fail, so a slow line is not cut again and again.
- **Answers alone are not enough.** A bridge that dropped packets over 600 bytes was never left. The client now also moves on if under 2 kB/s has passed for 4 s, while cells waited or most packets were lost.
  A `send` of 1 MB then took 6.4 to 10.7 s in four such cases, against 2 s without the fault. The first version counted only losses on the way down, and missed a bridge that dropped large packets on their way up.
  The 4 s double with each round, since a choked line or a hostile entry looks the same, and each move shows the network another bridge.
- **Bridges are tried in order,** a second apart at first. A race would show the network every bridge at every start.
- **A caller has one UDP port.** The prototype had one for each entry, and so a limit of 64 entries, which a gateway passes. A direct client shows one port to all its entries too.
- **The forwarder never learns addresses.** Limits for each address are the web server's.
- **A line names a transport, and the user names its program.** Searching the path for that name would let whoever writes a line choose what runs.
- **The commands remember that bridges were used.** Otherwise one `replies` without the flag would undo all earlier care.
- **The client drops its small TCP segments,** since their size in the first packet would set it apart from a browser. A path that loses large packets silently then fails both.
- **uTLS imitates Chrome 133.** Against Chromium 156 it matched the suites, groups and ALPN, and lacked one extension and four signature values. The headers are a browser's too, though not in its order.

## A bridge that trickles

A bridge that passed five packets a second was kept while a sound one stood by, so an echo of 1 MiB had brought back under 7 kB after 30 s (six runs). A slow line looks the same until a second bridge is timed.

| Option | Against |
| --- | --- |
| Raise the rate under which a bridge counts as choked | A slow line would go round all its bridges for ever, and spend as long on the worst as on the best. |
| Judge by cells that wait for the link | A busy entry shows that too, and it lapsed in some runs. |
| **Time a bridge while large packets queue, and compare it with one other** | A line under 32 kB/s shows its network a second bridge. |

Only the last was built. Two rates within a factor of two are put down to the line. After 15 minutes the comparison starts again from the first bridge, so a slow line shows the same two.

| Packets a second | 20 | 10 | 5 | 2.5 |
| --- | --- | --- | --- | --- |
| The echo, in seconds | 5.8, 5.9, 6.9 | 5.4, 5.8, 6.0 | 6.4, 6.6, 7.1 | 9.2, 9.7, 10.5 |

The old client sometimes left by chance: in 8 of 10 runs at ten packets a second. We blamed the rule for choking, wrongly. A link stopped reporting while its queue drained, so a second link's handshake, stuck behind that queue, passed for silence.
Links now report for as long as packets queue. With that change alone, the client stayed in 10 of 10 runs.

## What failed

- **The bridge spoke first, and alone.** That saves a round trip, and passed the check. But behind a delay, obfs4 had not finished its twenty starts in three minutes, where the others took under half of that.
  We take the cause to be that its client holds what arrives with its handshake until more follows. The client now greets too, and the bridge answers that, which cured it.
- **A wrong secret was blamed on the entry** once the client had a consensus on disk. Causes were only added to a circuit's failure, and a command that timed out had none. `Status` now fails whenever all bridges have.

Snowflake and other transports were not run.
