# A returning disk is overwritten after the other two went on from less

Status: open

**Found by** a tester of replicas, with real processes, in two runs of two.

**How it shows.** One machine is dead, one is empty and one is behind. The operator runs `inbox resume --without` and `inbox resume --went-back`, and the two save more messages and are restarted.
When the dead machine returns, it becomes `current`, and the saved messages that only it had are overwritten. If it returns while the inbox is still held, it halts and keeps them.
[The manual](../../docs/operating-replicas.md#a-disk-that-has-what-the-others-lack) says to copy its folder first.

In the simulation, 300 writes are enough, with no restart. With one write, the returning replica took a snapshot and its state then differed from its peers' at the same entry. That has not been seen with real processes.

**Cause,** from reading the code. `strays` halts a replica only if both peers' logs end before its commit, and theirs soon grow past it. `fitsEntry` halts it on an entry that differs from a committed one, but a leader that has cut its log sends a snapshot, which is not compared so.

**The fix to try.** When two go on without a third, commit the position from which they went on, keep it in the state, and send it in greetings. A replica whose commit is past that position, in a term from before the leap, halts with `ErrStray` before it takes any entry or snapshot.

**Test.** `TestKnownBugReturningDiskIsOverwritten`.
