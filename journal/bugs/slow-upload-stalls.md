# A small upload stalled on a very slow line

Status: fixed

**Found by** the tester of the fixes to circuits, a model, with real processes.

**How it showed.** `send -f` of 150 kB needs 75 s of a line of 16 kbit/s. It ended with "no progress for 5m0s", or was unfinished after 400 s. Nothing was lost, and the error was true. The line was `tc tbf` with a queue of about 5 kB.

| Case | Not saved in 400 s | With a client of cc7f4c5d |
| --- | --- | --- |
| TLS, since UDP is blocked | 8 of 11 | 3 of 5 |
| UDP, down from second 25 to 90 | 4 of 6 | 4 of 5 |
| UDP without an outage | 0 of 11, in 97 to 120 s | Not recorded |
| TLS at 32 kbit/s | 0 of 5 | 0 of 5 |

**Causes.** A trace of each packet showed several, and each fed the others.

| Cause | Fix |
| --- | --- |
| A second of silence opened a new tunnel, although a round trip took several. Each handshake cost 3.5 kB, and the change lost what the old tunnel held. In virtual time, four tunnels in a row were replaced before they could answer. | A line whose answers keep taking over a second is *slow*, and its silences count five round trips later. A slow handshake earns the same patience, and a tunnel that answers meanwhile is kept. |
| Each new link, tunnel or port started as if the line were fast. After an outage, two links each sent 35 kB into a queue of 5 kB, twice. | A client's links share the memory of a slow line, which outlasts an outage, and start with four packets. A new UDP port leaves tunnelled links alone. |
| Where only incoming UDP is blocked, a copy that tried UDP passed the tunnel's backlog, which was then sent again as lost. | Such packets get the same patience. |
| In a tunnel or a deep buffer nothing is lost, so the link took its own backlog for TCP's queue. At 6 kbit/s that grew to 43 s. | A slow line has 4 s of each class in flight. |
| An upload's first piece has 8 bytes, and shares a TLS record of 16 KiB. It was given 28 s like any short message, so a successor replaced a connection that was moving. | The piece counts as long as its record. |
| The replaced circuit stayed as a spare, and went on sending over 100 kB that nobody would read. Each made the next successor slower. | On a slow line such a circuit is closed. |
| A late build counted as refused for load. The transfer borrowed its stream's circuit, and lost it a minute later with the same backlog. | A build that the user's own queue holds up does not count as refused. |

**On real processes,** with 150 kB:

| Case | Saved | Seconds |
| --- | --- | --- |
| TLS at 16 kbit/s | 10 of 10 | 115 to 128 |
| UDP, down for 65 s | 10 of 10 | 176 to 204 |
| TLS, down for 65 s | 4 of 4 | 194 to 218 |
| 10 kbit/s, over TLS and over UDP | 2 of 2 | 187 and 176 |

**Tests.** These fail without the fix: `TestASlowUploadIsSavedOverTLS`, which was the expected failure, `TestANewLinkDoesNotFloodASlowLineAfterAnOutage`, `TestASlowUploadDoesNotFillADeepBuffer`, `TestAShortPieceIsAwaitedAsLongAsItsRecord` and `TestASlowLineKeepsNoSpareWithAnAbandonedUpload`. The copies to UDP and the new port have no test of their own.
`bench/blackbox/slow-upload.sh` plays the first two cases on real processes.

**What failed.** Patience and windows alone left 2 of 14 real uploads unfinished, and most of the virtual ones. A line that collapses before it has been timed is not yet known to be slow.

**Cost.** On a slow line, a dead tunnel, port or bridge is replaced up to 20 s later, or 30 s after a slow handshake. An entry that answers late makes the whole line pass for slow, until 80 packets have been delivered quickly or for a minute.
Meanwhile a middle that swallows one leg keeps it. Behind another program's queue of over 4 s, a link falls to a few packets in each round trip. A tunnel with round trips of over a second has at most 116 kB of each class in flight.

**Not tried.** Bridges get the same patience and windows, but none was run on a slow line.

**Short texts had the same fault.** Many of them that share a record got 28 s for it, so on a line of 4 kbit/s none of 150 arrived in ten minutes. A text now counts as long as its record, like a piece, and they take under six minutes (`TestShortTextsThatShareARecordArriveOnASlowLine`).
The cost is that a stream with 8 KiB of texts on their way is as patient with a slow circuit as one with a long text.
That [kept busy streams at a hung replica](../full-size-checked.md#a-slice-after-the-mends), so a stream that knows of other machines counts the record only if its line was slow from the start (`TestBusyChatPassesForLargeOnlyWhereNoOtherProcessWouldDoBetter`).
At a replicated inbox, a line that falls to 4 kbit/s later is therefore not covered. We did not run that case.
