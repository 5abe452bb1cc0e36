# No bridge worked on a line that silently drops large packets

Status: partly fixed

**Found by** the tester of lossy lines, a model. All 26 commands failed on lines of 1,280 and 1,492 bytes that sent no ICMP. Without bridges the same lines work.

**Cause.** A client of bridges uses full TCP segments, [so as to look like a browser](../bridges.md), and so does `obfs4proxy`. Nothing tried smaller ones.

**Fix.** If a WebSocket's TCP connection opens and its TLS handshake then stalls, the next try has small segments. No other try has them, so an outage or a blocked address shows nothing new.

**Tests.** `TestOnlyTheTryAfterAStalledHandshakeHasSmallPackets`, and the last case of `bench/bridge/check`.

**Cost.** On such a line each connection opens 5 s late. A network that stalls a handshake can tell the next try from a browser's by its first packet, as it already could by its ClientHello.

**Still open.** A transport's program opens its own sockets, so it would need a local proxy, which has not been tried. Outside Linux and Android the client cannot ask for small segments, and leaves such lines to the system.

`bench/bridge/narrow-line` shows it for obfs4.

**What a user can still meet.** An obfs4 bridge does not work on a line that silently drops full-sized packets, as some VPNs and PPPoE lines do, and `send` blames the bridge. Lower your device's MTU to 1,280 or, on Linux and Android, use a `wss://` bridge.
