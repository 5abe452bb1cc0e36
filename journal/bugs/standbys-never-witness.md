# After a rolling restart of the middles, a dead exit cost a minute

Status: fixed

**Found by** the tester of the core, a model. The next receipt came 56 s after the exit's death, in place of 1 s.

**Cause.** A replaced middle is no witness against the exit, since the entry could have forced it. That held even if the old one had said under its own seal that it was leaving.

**Fix.** The replacement of a middle that leaves is a witness if that one was, in the term's later circuits too, and counts against no limit. A middle gains nothing by it but the loss of its own place.

**Test.** `TestADeadExitCostsLittleAfterEveryMiddleHasBeenRestarted` took 56 s without the fix.

**Cost.** None. Middles that crash are still replaced on the entry's word: see [dead exits](../dead-exits.md).
