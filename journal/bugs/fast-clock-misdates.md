# Messages were dated ahead after a fast clock was put right

Status: fixed

**Found by** the tester who tried other systems' reported faults.

**How it showed.** One replica's clock was eight hours fast for 100 s. Tips that came afterwards were dated half an hour or more ahead, and `status` never mentioned a clock.

**Cause.** The store's steady clock had followed the fast one by 38 minutes, and came back as gradually. And until the next sweep had recorded the fall, each date was up to an hour ahead on purpose, so that nothing could be deleted early.

**Fix.** The steady clock at once gives back what it has gained by following. A transaction that dates something after a fall records the fall itself, so its dates need no margin. `status` names a machine whose clock is 10 s from the middle one.

At first every transaction recorded a fall. A repeat then wrote again, and never ended under leaders that fail after each commit.
Dating by the middle clock of the replicas was not built. It would not help a lone inbox.

**Test.** `TestDatesAreRightAsSoonAsAFastClockIs`, `TestTheOddClockIsBlamed` and `TestStatusNamesAClockThatDiffers`.

**Cost.** A message that arrives while its leader's clock is wrong still has that clock's date.
