// Package check holds a record to the promises in docs/promises.md. It is
// written from the documents, and shares no code with what it checks.
//
// # Rules
//
// Each rule is named for the way in which it is broken:
//
//   - lost: the store holds a message that the consumer was never given, or a reply never reached a source that is still there.
//   - skipped: the consumer passed a message that the store holds, or two messages had one ID.
//   - duplicate, disorder, invented: a message was read again though no restore undid its acknowledgement,
//     or under two IDs, out of turn, or with content that nobody sent.
//   - false receipt, false refusal: other content was stored under a receipt, or a refused message was stored.
//   - silent loss: a source went on without being told of each lost message, and of as many files as are gone.
//   - false alarm: a source was told of a loss twice or without a restore, or of something that the store holds.
//   - failed: a stream ended with an error that no lost disk or limit explains.
//   - reply: a reply came out of turn, changed, under another ID or withdrawn too soon.
//     Or it came again without a warning, or within 64 items.
//   - false taken: a reply was called taken before its source had it.
//   - bytes, silent end: a connection's bytes were wrong, or it ended cleanly after only some of them.
//   - dropped: a connection broke though its proxy and exit kept running, or a dial got no answer and no fault explains that.
//   - stuck: after the drain a send has no outcome, a connection has not ended, or a host's epoch has not moved.
//     Or the replicas were not all current a minute after a fault.
//   - fork, signature, epoch: an epoch has two documents, the wrong parent or too few signatures, or a host went back to an earlier one.
//   - growth, side: a weight rose by over 1.25 times, a newcomer started too high, or a relay changed sides.
//   - leak, crash: a host that is no exit reached the destination, a log or PostgreSQL's files hold a secret, or a node ended by itself.
//   - incomplete: a machine's record is missing, or stops early.
//   - slow failover: with one machine out, a shard gave no receipt for 3 s, or more sources waited that long than the machine had.
//   - slow move: with one machine out, a message waited 6 s for its receipt.
//   - stale: a process listed a stream with a message that had been deleted, or without one that had been saved.
//   - unerased: a running replica's files held a text 20 s after its deletion, or after the replica's return.
//
// The tests plant a fault for each rule, to show that it can fail.
//
// # What it allows
//
// The record says when each backup was made and which came back, so the checker knows what each database surely
// holds and surely lacks. It allows either outcome for a write that overlaps a backup or a restore.
//
// The proxy resets a dial whose early data may have arrived. That is allowed only if the proxy's or the exit's
// program ended, if the exit had run for less time than the dial took, or if the dial waited its 15 s for a reason.
// Either the exit had lost its disk in the three epochs before, or for half of the wait the proxy, the exit, two
// entries or four middles were out. Until the destination has seen the dial, any exit may be its own.
//
// The record has only the number of a machine's sources, so a shard may be silent for 6 s if the machine had most of them.
//
// # What it misses
//
// It does not cover waits, large networks, faults as long as the lease, rules that count in hours, what a relay
// can learn or forge inside its encryption, a disk that tears a block, or restores from dumps. Only the proxies'
// connections show a dropped circuit, since a stream resumes on another. The searches of files are for texts,
// and not for names, sizes or times. Under load a deposed leader's reads queue behind its last commit, so the
// check misses one that would answer unconfirmed.
package check
