# How the testnet emulates links and keeps its history

## The problem

The referee needs root and one machine. The fault and scale runs need neither, and must check
millions of messages from records small enough to collect from hundreds of machines.

## Choices

These were made by reasoning. Only the chosen side was built.

- **The link is inside each node's process.** A separate emulator would handle every packet twice
  more. The price is fidelity when CPU is short: a process that is not running also stops its link.
- **Nothing is added to a packet.** A timestamp in each datagram would let the receiver do all the
  waiting, but ordinary clients could no longer use the network, and machines' clocks would matter.
  The sender delays a packet to a relay, and a client delays what it gets from one.
- **A history is runs of numbers, not a digest.** A digest says that two sides differ, and cannot be
  compared when the stored messages run ahead of the receipts. Runs are as small when all is well,
  and say which message was lost, repeated or moved. Content is checked where it arrives.
- **`run` is the one-machine case of `part` and `merge`**, so there is one checker.

## Wrong guesses

- Replies first carried the number of the message that they answered. Only three in ten messages
  have one, so their runs grew with the traffic. They now have numbers of their own.
- With 20 s epochs and the authority's default of a probe a minute, `smoke` used 29% of its links,
  where the referee's run used 10%. A run now probes once an hour unless told otherwise.
- Opening 100 streams a second on each client host, whatever became of them, left 4,930 of about
  5,400 unopened on a busy machine: a host fell behind, timed out its links, and retried for ever.
  With at most 100 opening at a time, all opened in 28 s.
- One thread or two for each relay could not be told apart on a busy machine (86 and 72 CPU seconds
  per GB, one run each). Nodes follow the daemons' own rule.
- The check for stale builds first counted from the successor's stated start. With two of four
  authorities down, one epoch was signed 2.4 s after its start, and a build in between was blamed
  for not using a document that did not exist. It now counts from when any machine first held it.

## When unanswered attachments fail a run

A run in which 500 uploads of 4 MB livelocked an inbox printed PASSED, because only small messages had to be answered. Failing
on every unanswered attachment would fail every overload run. Two measures of room were weighed, by reasoning:

- **Link use** misleads, since in that run the exits were busy, carrying 4.9 GB of restarts.
- **An ideal queue** over the offered bytes, at half of the rates that the faults leave, does not depend on what the system did. It was
  chosen. Comparing bytes, and not asking whether all had room, also catches a collapse in overload.

The same run now fails with 495 attachments unanswered.

## Trunks

A trunk spans processes. A process of its own would handle each packet twice more, and a fixed share of the rate for each host would
not be a shared queue. So its hosts map one word each way, the time at which it falls idle, and update it by compare-and-swap: a lock
could be held by a paused process. The price is that they must share a machine, and that a packet meets the trunk before its own uplink.

## One of each

The referee, the testnet and the black-box check now share one fault injector, one histogram and one PostgreSQL launcher, and the
last two share one journal and one player of message streams. The guess was that this would save 2,500 lines. It added about 120:
the copies were small, and each shared part needs the hooks that its users differ by. Nearly all of the rest of the black-box check is
what makes it one: real commands, namespaces, the HTTP API, SOCKS5 and its own parser of the consensus. Running its checker on the
testnet's nodes would have saved about 1,300 lines by estimate, and given up those, so it was not built.

Without tests, the rigging went from 17,150 lines to 25,000. The replay, its network in memory and two small tools are 5,100 of the
difference. Most of the rest is trunks, the report's new figures, and the simulator's drills and attackers.
