# A new source could not send through obfs4 on a slow line

Status: fixed

**Found by** a model that tested slow lines. At 16 kbit/s up and 32 down, a source without a consensus filled its line for five minutes, and then blamed a bridge that worked. The same bridge's WebSocket took 20 s.

**Cause.** A link repeats its handshake at least every 1.2 s, and a new client opens a link to another entry every 2 s. obfs4 pads each write to about half a packet, so the repeats alone passed the line's rate. In one trace, 29 hellos had gathered while the connection opened, and all left at once. Answers then came after the client had given up on their links.

**Fix.** A stream loses nothing, so a bridge's socket thins out the copies. One of each waits for a connection. A connection passes another copy after half the time that it took to open, at most 3 s, and later ones after twice that.

| Entries, and kbit/s up | Saved before | Now |
| --- | --- | --- |
| 3, and 16 | 0 of 4 | 4 of 4, in 25 to 73 s |
| 3, and 10 | 0 of 6 | 4 of 4, in 61 to 148 s |
| 10, and 24 | 0 of 2 | 4 of 4, in 33 to 73 s |

These are single runs on real processes. The WebSocket's sources now send 21 kB, where they sent 29.

**Cost.** If a handshake's packet is lost between a bridge that was slow to open and the entry, the repeat comes up to 6 s later. A first send through obfs4 on such a line still takes 44 to 200 kB, since the client gives up on early links too soon.

**Test.** `TestASlowBridgeIsSentFewCopiesOfAHandshake`.
