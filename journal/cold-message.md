# The first message in one round trip

## The problem

Most sessions start cold, and a cold message took two round trips of the whole path: the TLS handshake, which rides with the
build, and then the message. Cold waits were more than twice the warm ones.

## Options

600 users each send one 200-byte message, over 25 s, on 24 relays in four regions (`testnet run`, real processes, a busy machine, all
builds side by side). Two seeds each. Bytes are those sent by all hosts.

| option | commit | p50, ms | p99, ms | bytes a message |
| --- | --- | --- | --- | --- |
| the first release | `8b727a2` | 533, 536 | 1,310, 1,280 | 77 kB |
| TLS alone | `ea5cebb` | 537, 533 | 1,310, 1,330 | 63 kB |
| HPKE to a prekey, beside the TLS handshake (kept) | `f9d4cfc` | 330, 327 | 805, 854 | 84 kB |

On `peak --relays 24 --seed 11`, 60 cold users went from 541 and 1,350 ms to 288 and 841.

The bytes are the price. The first flight grows from 1.5 to 3.0 kB, since it holds two post-quantum key shares and the message, and those
commits copied a cold circuit's cells onto all four legs. [chat-legs.md](chat-legs.md) is about the copies.
With one copy (`8f43b49`, a third seed), early data takes 386 and 839 ms for 36 kB, and TLS alone 593 and 1,310 ms for 30 kB. Neither meets the
aim of 25 kB: 4.8 kB of handshake fills five cells on each of four hops. Waits come first, so early data stays.
TLS alone remains for an inbox that has no prekey listed, and for a circuit that nothing waits for.

## What it costs in forward secrecy

The first 16 KiB each way, the stream's secret among them, can be opened by someone who has recorded them at the exit and then reads the
inbox's memory within three hours. An inbox keeps messages unencrypted until they are deleted, so what such a thief gains is text that was deleted in those
hours, and the secrets of streams that connected in them and are no longer connected. A prekey never reaches a disk.

## Why this shape

These were settled by sequences of events, which `internal/message/encryption/early_test.go` replays.

- **The key comes from the consensus.** One kept from the last session has expired when a user comes back the next day, and a new
  stream has none. One handed out by an entry could differ for each client, and tell a colluding inbox whose stream it is.
- **Replies go early too.** Go's TLS server cannot write before the client's Finished. With only an early receipt, a message that
  waits for a reply would still take two round trips, and those are three in ten.
- **Positions do not make a replay harmless,** as we had assumed. The inbox refuses a message because it is full, the source is told "not saved", space is freed,
  and the exit replays the flight. So a prekey takes each opening once, and lives and dies with its filter, in memory.
  The price is that several processes cannot share a prekey, and that a restart loses it.
- **The ClientHello is part of HPKE's `info`.** Otherwise an exit could put its own behind a source's hello, and carry on as that source.
- **The verdict is inside the handshake.** One in the clear let an exit turn "taken" into "declined", so that a second hello ended the stream.

## Not built

- X25519 alone for the early data saves 1.1 kB, and leaves the stream's secret to a future quantum computer.
- Leaving TLS out until a conversation grows would send about 1.7 kB in all, against 4.8. But a short conversation would never become
  forward secret, and a prekey that is gone would cost a third round trip.
- The certificate is about 200 of the answer's 1,750 bytes, and the answer needs two cells with it or without.

## What failed

Authorities first asked all destinations in one round. A web server among them, which waits for more than one byte, held the round up
for 5 s, and a founding consensus listed no prekey. The tests had only inboxes as destinations. Timing the library on a standing testnet showed it.

Later the testnet showed a cold message's p99 at 2.7 times its distance, where it had been 2.2. We suspected the exit's small first buffers, and its rule for early data. But only messages with a reply were late.
`Waiting` had come to ask the inbox anew, and the simulated users called it before their first `Receive`. The fault was the measure's: with 480 ms of distance and every link cold, `fde07fa` took 1,120 ms and `dadca897` 1,700. Without that call it takes 1,010.

## Each way in

Medians in milliseconds, on a standing testnet of twelve 50 Mbit/s relays, 30 ms apart, so that a round trip takes 180. Small is 200 bytes (20 or 30 tries),
and large 5 MB (6 or 10). SOCKS5 fetches a file with curl, and has no message layer.

| | `8b727a2` | `88fae23` |
| --- | --- | --- |
| library: cold, warm, large | 432, 183, 1,488 | 249, 184, 1,553 |
| `send`, `replies`, `send --file` | 590, 585, 1,883 | 430, 414, 1,656 |
| SOCKS5: small, large | 262, 1,308 | 263, 1,340 |

Timed again on a busy machine (9 tries, or 5 with files), the worst gap was `send` with several files. Each took three round trips on new circuits: one to check the conversation,
one to ask what the inbox held, and then the upload. Since `37f5982` the conversation is checked once, and a file of one chunk is sent without asking.
Here SOCKS5 uploads to a plain server, which is 60 ms nearer than the inbox.

| | before | after |
| --- | --- | --- |
| library: cold, warm, large | 250, 183, 1,623 | 249, 184, 1,618 |
| library: start a client, send, close | 380 | 382 |
| `send`: small, large | 436, 2,050 | 425, 2,006 |
| `send` with a text and three files of 20 kB | 2,594 | 2,025 |
| SOCKS5: cold, warm, large | 252, 126, 1,742 | 254, 122, 1,366 |

SOCKS5 did not change, and its large uploads took 1.3 to 2.4 s both times. Files still go one after another, so that the service sees them in order.
