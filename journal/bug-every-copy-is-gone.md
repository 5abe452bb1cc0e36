# A store that has gone back with all that knew better serves

Status: open

This is what [holds](holds.md) leave of [restore-undoes-deletions](bug-restore-undoes-deletions.md), [replies-vanish](bug-replies-vanish.md) and [old-folder-revives-a-token](bug-old-folder-revives-a-token.md).

**The two histories.** In one, the power fails just after a snapshot of the whole machine, and the inbox must come back by itself.
In the other, a reply is posted, a tip is deleted and a token is revoked after that snapshot, and then the machine goes back to it. The inbox should be held.
Every byte on the machine is the same in both, the anchors are the same files, and memory is empty. With replicas, the same holds if all machines go back.

An earlier release's store has no anchor, so an old copy of one on a new machine also looks just like an upgrade.

**When they part.** A source that was given a mark after the snapshot, or a service that was given a page, shows that as it connects, and the inbox is then held.
A reply whose source was away leaves no trace anywhere.

**The alternative** is to hold every store whose proof in memory is missing. That needs an operator after each power cut.

**Test.** `TestKnownBugEveryCopyIsGone`.
