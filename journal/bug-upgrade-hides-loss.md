# A restore can go unnoticed by a state that an early release wrote

Status: open

**Found by** the model that designed [marks](restores.md).

**How it shows.** The inbox is restored before a source has first connected with a release that has marks. A file that the first release sent is then lost untold, or the source passes a reply whose withdrawal the restore has undone. `replies --all` shows that reply.
A program that is still of such a release also misses a loss that spares its last message, file and reply.

**Cause.** Such a state has only its last positions. It does not say whether a reply came whole or as withdrawn, and the first release's has no trace of a file.

**Why it stays.** The same state and the same store also come about with no restore at all. To replay every held reply at the first hello would give each upgraded app its old replies again under new numbers, and to doubt the files would warn every source of the first release.

**Tests.** `TestKnownBugUpgradeHidesLoss` has the reply, and `TestKnownBugUpgradeHidesLossOfAFile` the file.

**The argument, checked** by a model that did not write it. It shows that no answer is exact, and for the first release's files the only choice is indeed to warn all or none. For replies it passes over a narrower fix.
A reply whose withdrawal was undone is one that the state has passed, and that the store holds and does not count as taken. Without a restore, that is true only of replies whose confirmation never arrived.
To replay just those at the first hello would lose none, and repeat few.

**Tried, and not kept.** We had the store refuse an old state that has kept a reply which it holds untaken, and the test then passed. But a state whose last confirmation never arrived shows the very same.
That source would be told of a restore that never was, and get replies twice, only so that another gets a reply which the service had withdrawn.

**The argument, checked** by a model that did not write it. The reason for not keeping it holds. Both cases leave the same state and store, so the attempt only traded one wrong answer for another.
