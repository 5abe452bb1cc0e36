# Cells that reach a client before their leg's key

`FailoverAtPeak/tenth/pause` failed with one wait of 5.25 s, against a limit of 5. We guessed that a recent change to the stream's monitor had done it, and that was wrong.
Adding a log changed the draws, so we played 17 seeds, and traced the one that failed, at 5.46 s.

The user's circuit had moved to its second entry. One middle's `Created` came 160 ms after the exit's first cells on that leg. The client had no key for them yet,
and dropped the message's receipt and reply. The exit then needed two timeouts to send them again.

Relays already keep cells that overtake a build. A leg now keeps up to eight too, and opens them once it has its key. We did not try shorter timeouts at the exit, which would add resends to every queue.
The longest wait on 17 seeds is now 3.6 s. The change alters the draws, so that is weak evidence, and we only infer that the first failure had the same cause.

That mend missed two cases of the same kind. Data that overtook the exit's `Joined` was still dropped, which cost a new circuit's first echo 2.5 s in place of 0.35. And a test of the second entry dropped a `Joined`
that overtook its `Created`, so the circuit stayed at a dead entry until a later test. One list now serves all three, and `overtaking_test.go` in `lab/circuittest` shows each directly.
