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

On new seeds the first goal is missed once in three, by 7 ms. The others are met. After a day, 190 kB are the daily onion keys, and the slowest phones spend five round trips on that download.

## Choices and prices

**Leaps.** A relay could keep the differences that lead back to each old document. We estimated 5 ms for each step back, so 120 ms for a day, and an entry is asked for each base about once an epoch, so a cache would seldom help.
It keeps a *trail* for each of 48 epochs instead: the old numbers, and which lines have changed since. That is 4.6 MB for 6,000 relays, and up to about 11 MB more for the leaps that it has encoded.
A client asks for a leap with a byte that earlier entries pass over. It keeps the document that it asked with, or an entry could spoil the honest leaps by handing over one later epoch.

**The short wait** shows a slow client's address to one more entry. So it applies only after six hours, when one first entry in two hundred has left.

**Ready connections** cost an inbox a seat for each distant exit, which would be about 750 of 3,000. That could crowd a small inbox's sources out, so only a process with 10,000 seats asks for them, in its prekey.
Near exits would gain 27 ms at the median and nothing at the p99, for four times the connections. The testnet's handshakes take no time, so it does not show this gain.

**Copies** [were dropped once](chat-legs.md) because a crowd of newcomers filled lines with them. Now the entry drops them beyond 2% of its line. `TestFirstFlightTakesTheNearestMiddleAlone` became a test of a crowd for that reason.

## More prekeys, but not all

A prekey is 1.3 kB, and a phone must download all of them, or its entry would learn its destination. Earlier readers refuse a list of over 64, so further ones go among the additions, which hold about 46.

| After an hour, seed 9101 | p50, ms | p99, ms | Download, kB |
| --- | --- | --- | --- |
| No prekey, so two round trips | 874 | 1,903 | 18 |
| 28 prekeys | 639 | 1,248 | 57 |
| 64 | 698 | 1,301 | 109 |
| 111 | 757 | 1,468 | 176 |

By that slope, a list of about 200 would cost a typical phone as much as the round trip that it saves. So we did not build a further kind of item for a thousand. An inbox process beyond the first 110 still costs two round trips.
Prekeys of X25519 alone would be an eighth of the size, but would give up early data's protection against a quantum computer.
