# Following the consensus with a wrong clock and a hostile entry

**Problem.** Everyone must switch epochs together, though a phone's clock may be a day out and its
entry may withhold the new document.

**Where time comes from.**

| source | trouble |
| --- | --- |
| the local clock | Wrong by a day, it never fetches, or switches early. |
| the entry | It could keep its clients on the old weights. |
| the authorities, always | Two million clients show them their addresses every hour. |
| the entry as a hint, the authorities directly when it disagrees | The first release. See the last section. |
| the entry as a hint, the authorities through the entry when it disagrees | chosen |

Two independent clocks that agree are enough. When they do not, signed times from f+1 authorities
decide.

**A relay's header does not start an epoch.** The obvious rule is to switch on seeing a newer signed
header. But a header is published 15 minutes ahead, and honest relays refuse it until then, so a
hostile relay could leave a client able to build only through its friends.

**Wrong guesses.**

- The first version answered such a header by asking the authorities for the time. A hostile exit could
  then make a client show its address to an authority at a moment of the exit's choosing. The client
  now asks its entry first (`TestRefusalsNeverSendAClientToTheAuthorities`).
- A clock that was set back left a relay waiting a day for its next fetch. A step back shows against
  the monotonic clock, and is now undone. A step forward cannot be told from sleep, but makes a fetch due.
- Relays admitted the old epoch for the whole grace by their own clocks, which may be a quarter of it
  out. A fault storm saw a build at 1.32 s against a grace of 1.25 s. They now admit for three quarters.

**Still open.** A relay that has not got the new document cannot tell that from a stalled directory,
and admits the old epoch. With 2 s epochs on a machine at ten times its cores, four such builds were
seen, up to 5.7 s late. It takes every relay of a path to be behind, or a slow build.

One cost remains: each false consensus from a hostile entry takes a client about a second of CPU.

## Keeping sources from the authorities

**Problem.** A first start, a start after a week and every memory-only run fetched from an authority, and the first
message left 10 ms after its answer. An authority that also runs the inbox could match the address with the message.

These options were weighed by reasoning. Only the last was built.

| option | trouble |
| --- | --- |
| a random wait after the fetch | It costs seconds on every first message, and hides nothing when sources are few. |
| a consensus shipped in the network file | It expires in a week, and the file's author picks the weights. |
| keeping the starting entry as the client's own | The file's author picks every source's entry. |
| a time that authorities sign on a schedule, without a nonce | An entry can replay one, so it cannot correct a slow clock. |
| starting entries for the directory alone, and nonces batched by the entry | chosen |

**What it moved.** An entry now decides which signed consensus a new client sees first, and any of the last week's
verifies. So the client draws nothing from one that is overdue until three entries have had nothing newer, and takes none
from an entry whose clock is unexplained (`TestEntriesCannotChooseTheWeightsThatAClientDrawsFrom`).

**Wrong guesses.**

- A canvass first asked three entries. With five of seven dead it often failed, and the dial with it. It now asks eight or
  more, and still stops at the first that delivers.
- An expired consensus was dropped at start. A clock that was a month ahead thus erased the client's memory of its
  epoch, and with it the addresses of the entries that it already knew.

**Still open.** A starting entry sees an address just before its first message, as the client's own entry does always. If it
colludes with the exit or the inbox, that is the end-to-end attack, against which there is no defence. An authority learns that
some client of a given entry has a wrong clock, and when.

## A phone's memory

**Problem.** `TestPeakMemoryWith6000Relays` reached its limit of 25 MB. The first release peaked at 21 to 23 MB. The program had
grown by 0.8 MB, and every save had begun to read the old file. Code is 9.5 MB of the peak. The rest follows what is live during a
collection, which Go doubles to set the next heap goal, and a library cannot change that setting for its app.

| Step, each on top of the last | Peak, MB | Runs |
| --- | --- | --- |
| Before (b782d0a) | 21.9 to 25.0 | 4 |
| The saved file is read and written as a stream | 21.2 to 23.5 | 18 |
| A client drops the previous consensus once a successor is signed (71607f5) | 20.2 to 22.4 | 17 |
| An upload reads two chunks ahead of its connection, not its whole window (eba6fcb) | 19.4 to 21.8 | 84 |

A smaller upload window would have cost speed over distance, and was not built. Reading less ahead cost none that could be
measured: 280 and 296 MB/s into an inbox over loopback, against 252 and 302 (`bench/inbox --uploads 1`).
