# Leads about circuits, exits and charters

The tester of the network, a model, left these. Those that were bugs have files of their own.

| Lead | Outcome |
| --- | --- |
| An exit that lags after an outage calls a new destination forbidden. | [Fixed](bug-lagging-exit-forbids.md). The backoff of its fetches is unchanged. |
| Commands alone can spell a charter's list in two ways. | [Fixed](bug-charter-spelled-two-ways.md). |
| A list that all authorities allow cannot come into force while half of them name other witnesses. | [Open](bug-allow-waits-for-the-charter.md). |
| A dial with over 64 cells of early data stays at an exit that fails slowly. | [Fixed](bug-early-data-stays-at-a-failed-exit.md). |
| After `DialEarly`, a write and `Close`, nobody tries another exit. | [Fixed](bug-early-data-stays-at-a-failed-exit.md). |
| `Client.Close` between two writes ends a plain connection cleanly. | [Open](bug-cut-copy-looks-whole.md). |
| With epochs of 3 s, exits that had just been short of files once took no early data. | Not traced. |

For [lost resets](bug-lost-reset.md), [early dials](bug-early-dial-is-reset.md) and [dead exits](bug-dead-exit-hangs-minutes.md), a second reading found no small rule. Each test's history looks just like a cut, which must end no circuit and repeat no byte.

The tester of lossy lines, a model, saw no text saved over TLS at a round trip of 5 s, which is [fixed](bug-long-round-trips-open-no-tunnel.md).

None of the leads about relays was tried.
The fix for [paused downloads](bug-paused-download-is-reset.md) was not tried with real processes, or with a low `rmem_max`.

`TestAFailedEarlyDialSaysWhetherItsBytesMayHaveArrived` failed once under load, and its output was not kept. It fails if its consensus of 2 s is made late, since a dial then holds its bytes back, and truly says that none has left. It now has epochs of an hour. A reading found no way for bytes to leave untold.
