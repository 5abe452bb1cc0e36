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
