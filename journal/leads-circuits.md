# Leads about circuits, exits and charters

The tester of the network, a model, left these. Those that were bugs have files of their own.

| Lead | Outcome |
| --- | --- |
| An exit that lags after an outage calls a new destination forbidden. | [Fixed](bugs/lagging-exit-forbids.md). The backoff of its fetches is unchanged. |
| Commands alone can spell a charter's list in two ways. | [Fixed](bugs/charter-spelled-two-ways.md). |
| A list that all authorities allow cannot come into force while half of them name other witnesses. | [Open](bugs/allow-waits-for-the-charter.md). |
| A dial with over 64 cells of early data stays at an exit that fails slowly. | [Fixed](bugs/early-data-stays-at-a-failed-exit.md). |
| After `DialEarly`, a write and `Close`, nobody tries another exit. | [Fixed](bugs/early-data-stays-at-a-failed-exit.md). |
| `Client.Close` between two writes ends a plain connection cleanly. | [Open](bugs/cut-copy-looks-whole.md). |
| With epochs of 3 s, exits that had just been short of files once took no early data. | Not traced. |

For [lost resets](bugs/lost-reset.md), [early dials](bugs/early-dial-is-reset.md) and [dead exits](bugs/dead-exit-hangs-minutes.md), a second reading found no small rule. Each test's history looks just like a cut, which must end no circuit and repeat no byte.

The tester of lossy lines, a model, saw no text saved over TLS at a round trip of 5 s, which is [fixed](bugs/long-round-trips-open-no-tunnel.md).

None of the leads about relays was tried.
The fix for [paused downloads](bugs/paused-download-is-reset.md) was not tried with real processes, or with a low `rmem_max`.

`TestAFailedEarlyDialSaysWhetherItsBytesMayHaveArrived` failed once under load, and its output was not kept. It fails if its consensus of 2 s is made late, since a dial then holds its bytes back, and truly says that none has left. It now has epochs of an hour. A reading found no way for bytes to leave untold.
