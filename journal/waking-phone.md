# A waking phone

## The problem

Most people open the app cold, with a consensus that has expired. Among 6,000 relays their first message had a p99 of 1.2 s with a current consensus, and 3.5 s after a day, for which they downloaded 550 kB.
The goals were 1.0 s, 1.5 s after eight hours, 1.8 s after a day, and half the download.

## Method

`bench/waits cold` runs 6,000 real relays in virtual time. A link between two relays counts as open as often as 720,000 other paths would leave it so, and the emulated network then delivers its handshake at once.
That gives such a link a first round trip of zero, so it resends more than a real one would. Seed 1 chose the design. [The results](../docs/results.md#clients) have three new seeds.

## What each change gains

| Current consensus, seed 1 | p50, ms | p99, ms | Relays' kB for a visit |
| --- | --- | --- | --- |
| Before | 550 | 1,178 | 41 |
| Distant exits keep a connection ready | 533 | 1,115 | 41 |
| The first flight takes every leg | 485 | 1,106 | 64 |
| Both (kept) | 464 | 954 | 65 |
| Both, and near exits keep one too | 437 | 953 | 69 |

| After a day, seed 1 | p50, ms | p99, ms | Download, kB |
| --- | --- | --- | --- |
| Before | 1,304 | 3,557 | 549 |
| A leap | 924 | 3,230 | 260 |
| The next entry is asked after 0.7 s | 1,327 | 2,365 | 549 |
| All four (kept) | 842 | 1,725 | 260 |

On seeds 9101 to 9103 the current consensus then gave 959, 1,007 and 997 ms, [which was no margin](#a-margin-under-a-second). After a day, 190 kB are the daily onion keys, and the slowest phones spend five round trips on that download.

## Choices and prices

**Leaps.** A relay could keep the differences that lead back to each old document. We estimated 5 ms for each step back, so 120 ms for a day, and an entry is asked for each base about once an epoch, so a cache would seldom help.
It keeps a *trail* for each of 48 epochs instead: the old numbers, and which lines have changed since. That is 4.6 MB for 6,000 relays, and up to about 11 MB more for the leaps that it has encoded.
A client asks for a leap with a byte that earlier entries pass over. It keeps the document that it asked with, or an entry could spoil the honest leaps by handing over one later epoch.

**The short wait** shows a slow client's address to one more entry. So it applies only after six hours, when one first entry in two hundred has left.

**Ready connections** cost an inbox a seat for each distant exit, which is now perhaps 2,000 of 3,000. That could crowd a small inbox's sources out, so only a process with 10,000 seats asks for them, in its prekey.
We overlooked that a ready connection also hides a machine that has just been cut off, since its stream has no slow dial to be warned of. That stream waited 3.5 s, where one that dials waits under 2.5. The exit's own next call now gives the warning.
To warn whenever the first answer is late would have been simpler, but every new stream of an overloaded inbox would then connect twice.
The testnet's handshakes take no time, so it does not show this gain.

**Copies** [were dropped once](chat-legs.md) because a crowd of newcomers filled lines with them. Now the entry drops them beyond 2% of its line. `TestFirstFlightTakesTheNearestMiddleAlone` became a test of a crowd for that reason.

**Copies cost a nap where all legs are equally near.** We found that while tracing [a slower benchmark](relay-cpu.md#a-lone-message-with-no-distance). A middle naps for 8 ms once two of its wake-ups come close together, and `bench/waits` has no naps.
Here each relay has a process of its own, on a testnet that shares two cores of a busy machine. A new stream sends 200 bytes, and each figure is the median of 31, in ms.

| Relays | Since the client's last stream | One copy | Every leg (kept) |
| --- | --- | --- | --- |
| No distance | At once | 24, 24 | 32, 32 |
| No distance | 100 ms | 21, 21, 27 | 30, 28, 28 |
| 10 ms between hosts | At once | 60 | 67 |
| 10 ms between hosts | 100 ms | 64 | 64 |
| No distance, and naps removed | At once | 7.1, 5.8 | 8.7, 7.0 |
| No distance, and naps removed | 100 ms | 7.1 | 7.4 |

So the copies' own work takes about 1 ms, and the rest is one more nap. We did not trace at which hop. They stay, since at real distances they gain 65 ms at the median, and only a circuit's first flight pays.

## A margin under a second

We had judged that near exits gain nothing at the p99, from 1,000 phones. That was noise: such a p99 varies by 50 ms, since distance alone puts one path in two hundred over a second.
Among the slowest phones, a third paid a TCP handshake of 66 or 84 ms. The rest paid distance, or a handshake between two relays.

| Current consensus, 9,000 phones on seeds 2 to 4 | Mean, ms | p99, ms | Over 1 s, % | Relays' kB |
| --- | --- | --- | --- | --- |
| Before | 499 | 974 | 0.86 | 66 |
| A ready connection stays until its successor is open | 501 | 968 | 0.87 | 67 |
| That, and one is kept from 50 ms on, not 100 (kept) | 468 | 950 | 0.56 | 73 |
| That, and the exit's first answer takes every leg | 462 | 936 | 0.62 | 85 |

The last was one more condition beside `Hurries` in `flow/route.go`. Its gain is near the noise, and a phone would download 6 to 12 kB in place of 4 to 6, so it was not committed.
Seeds 9401 to 9406, with 1,000 phones each, then gave 927, 938, 948, 958, 977 and 933 ms. More would need data in a link's first packet, which anyone could replay.

The overlap gains nothing that shows here. It closed the gap that made a few phones late in `TestAColdMessageTakesLittleMoreThanItsDistance`, which now allows none. That holds on seeds 1 to 40.

## Hundreds of prekeys

A prekey is 1.3 kB, and a phone must download all of them, or its entry would learn its destination. Earlier readers refuse a list of over 64. Our first answer put about 46 more among the additions.

| After an hour, seed 9101 | p50, ms | p99, ms | Download, kB |
| --- | --- | --- | --- |
| No prekey, so two round trips | 874 | 1,903 | 18 |
| 28 prekeys | 639 | 1,248 | 57 |
| 64 | 698 | 1,301 | 109 |
| 111 | 757 | 1,468 | 176 |

By that slope, a list of 200 costs as much as the round trip that it saves, and the run at the full size has over 400 inboxes. But nine tenths of a prekey are its ML-KEM half, and forward secrecy against today's computers needs only the X25519 half to change.
So an inbox can offer a prekey whose ML-KEM half lasts, and a consensus has the other 110 bytes. A client fetches the lasting *stems* once. The opening and the signature are as before.

| Other option, not built | Why not |
| --- | --- |
| X25519 alone | A quantum computer would open all early data, which breaks a promise. |
| A stream remembers its inbox's ML-KEM key | A new stream has none, and new sources are the ones who leave. |
| A phone fetches only a part of the list | Its entry would learn that part. |
| The stems in the signed document | The additions hold 64 kB, and earlier releases would refuse more. |

After a day a phone downloads 260 kB with 28 inboxes, 272 with 430, and 284 with 530. The prices are these:

- A quantum computer and the inbox's key together open a short prekey's early data, however much later. Networks of up to 36 processes list none.
- Each relay and each new client fetches 0.5 MB for 430 inboxes. At 10 Mbit/s a client has it 2 s after its start, and a message before then may take two round trips.
- Earlier clients read only whole prekeys, of which a network of 64 processes lists 33, and one of 430 none.
- After eight hours, 131 kB cost distant phones a round trip more than 119 kB do. **So 430 inboxes miss the goal of 1.5 s on one seed of three,** by 33 ms.
- Exits still keep connections ready for only 64 processes. The benchmark's phones all write to 28 of those.

A short prekey needs a quorum that holds the same one. Authorities asked at any time, so an inbox that renewed its prekey near a vote could have split them. They now ask together.

**A day's p99 has no margin either.** With 3,000 phones it was 1,644 to 1,864 ms in six runs, and one of those misses the goal of 1.8 s. Before short prekeys, that seed gave 1,831.
