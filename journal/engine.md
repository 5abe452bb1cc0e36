# The agreement engine

**Problem.** The authorities need an ordered log that survives f liars. The design names CometBFT.
It shares one binary with 6,000 idle relays, its log must not grow, and an authority with an empty
disk must catch up.

**Which line.** Measured with a program that only imports the engine:

| line | last release | binary | private memory | idle loop |
| --- | --- | --- | --- | --- |
| none | | 5 MB | 1.4 MB | |
| v1.0.1 | February 2025 | not measured | not measured | 100 µs ticker |
| v0.38.27 | December 2026 | 29 MB | 6.7 MB | 100 µs ticker |
| v0.40.1 | December 2026 | 43-45 MB | 7.0 MB | none |

v1 gets no fixes. v0.40's consensus package imports libp2p, WebRTC and QUIC, some sixty more modules.
We took v0.38, which its README lists as supported. In the real binary the engine's packages take
about 18 ms and allocate 2.7 MB at start, and an idle relay on a small network holds 8 MB.

**The whole node, or its reactor.** We did not build the whole node, and rejected it from its source.
A pruned log needs state sync, which needs the RPC server and a light client. Its mempool cannot say
"wait for all four votes, or a quorum and a moment". So we run the consensus reactor on stores in
memory, and write one checkpoint a block. The cost is that `internal/authority/engine` depends on
how the reactor uses its stores, so an upgrade needs the fault tests.

**One entry a step.** Votes as separate transactions close at the first 2f+1, which leaves out the
slowest honest authority every time. A proposer bundles them instead. At 6,000 relays and seven
authorities a bundle is 1.9 MB and takes 90 ms (8.7 MB and 410 ms at the founding), and the state is
2.7 MB (`go test -bench Votes ./internal/authority/ledger`, two Xeon cores).

**What failed.**

- Left running (commit a86c5e9), the reactor's ticker cost an idle authority 16% of a core. We had
  guessed 1-2%. It now runs only around votes: 0.1% with hourly epochs. With epochs of 4 s or less it never rests.
- Pruning deleted the height that later validator sets pointed at, and the engine died at height 7.
  Every state is now stored whole.
- Peers are dialled through loopback, so CometBFT's one-peer-an-address rule let each authority dial
  only one. Gossip hid that until the replacement test restarted authorities with one down.
- The first catch-up rule kept an authority out while anyone could prove a higher block. A liar that
  alone held the next commit could then have stopped all the honest ones. Found by reading; there is no test of it.
