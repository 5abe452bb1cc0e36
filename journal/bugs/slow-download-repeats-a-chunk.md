# A slow download repeated a chunk

Status: fixed

**Found by** a tester, which is a model.

## What we saw

Real processes ran in network namespaces, with `tc tbf` on each source's line. Each file was 40 s of its line, so 80 kB at 16 kbit/s.

| Case | Ended within 240 s | Time, s |
| --- | --- | --- |
| Download at 16 kbit/s, three replicas | 11 of 12, and 11 of 15 earlier | 70 to 205 |
| At 64 kbit/s, with a queue of 32 or 400 kB | 12 of 12 | 50 to 55 |
| At 16 kbit/s, a lone inbox | 12 of 12 | 61 to 86 |
| Upload at 16 kbit/s, three replicas | 4 of 12 | 135 to 233 |

The cause below is that of downloads. Uploads dialled 4 to 15 times, and four lost a welcomed connection to a successor, which explains at most half of their stalls. Uploads were not tried at 64 kbit/s or with a lone inbox.

## The cause

We traced the source's connections in the three slowest runs.

1. The inbox spreads its load by sending idle streams to another process. A stream counts as idle while its download runs, and one was moved seven times.
2. Where an inbox has other processes, a handshake gets 4 s before it is raced. On this line most took 5 to 25 s, so each move brought several more.
3. The download gets no byte for 12 s. We infer that the handshakes crowd it out. Its circuit is blamed, and a successor is sought.
4. Bytes come again, but only a whole frame calls off a race that has blamed its circuit. A chunk of 64 KiB takes 33 s of this line at best.
5. The successor wins, and the part of the chunk that had come is dropped: 11 to 49 kB in these runs. The same can then happen again.

## The fix

When the successor is ready, a blamed race is called off if the transfer has moved again, by 8 KiB for each 28 s since its wait began. That pace keeps a circuit even after its term, so an exit gains nothing by sending a little during each race. The rule covers uploads and long texts too.
The cost is one more wait for a successor, if the circuit then stalls for good.

`TestASlowDownloadThatMovesAgainKeepsItsChunk` has the last three steps in virtual time, and `TestOnlyTheLeastPaceCallsOffABlamedRace` the pace.

That alone did nothing for the real programs, whose lines were full of handshakes. So a stream none of whose handshakes has taken under 2 s races nothing early while it has a transfer, as with a lone inbox (`TestATransfersHandshakeOnASlowLineIsNotRaced`).
The cost is that it then leaves a silent machine after 28 s. A stream that has once had a quick line races as before.

Each run had eight downloads and four uploads of 80 kB on three replicas, each on its own line of 16 kbit/s, on busy cores. The first two rows had 240 s, and the rest 200 s.

| Program | Downloads that ended | Uploads |
| --- | --- | --- |
| Before | 0 of 8 | 4 of 4, in 104 to 169 s |
| With the first rule alone | 0 of 8 | 2 of 4 |
| Also moving no stream with a transfer, and giving a handshake that has had bytes 12 s; not kept | 3 of 8 | 3 of 4 |
| With both rules, in two runs | 16 of 16, in 60 to 119 s | 8 of 8, in 64 to 74 s |
