# A restore loses confirmed replies, and the inbox cannot say which

Status: partly fixed; for the rest no fix is possible

**Found** by reading, and shown by the stores' tester (the script stores/k3). A reply that was posted after the backup is gone, and the next one gets its number.

**No fix in the inbox is possible.** A store that is restored from before a reply has the same bytes as one that never got it, and a source that was away has the same state. Only the service knows.
Numbers could leap at each start, but sources count replies without gaps, and the inbox would still not know whether any was lost.

The folder cannot stand in. The script stores/k3 puts it back too, and each machine has its own. To name the lost replies it would need a synced record of every reply, with its stream, outside the store's sealing and erasing.
A source knows only the replies that it has had, and those are not lost.

**What was done.** The manual gives the steps: keep each reply until it is taken, and post the rest again under their keys after `missed`. That needed `taken` to be true of deleted replies, which was mended separately.

**Test.** `TestRepliesThatTheServiceKeepsOutlastARestore` runs the steps. It passes on fde07fa too, since the steps were what was missing. The script stores/k3 passes only with them.

**What is left.** A service that keeps nothing, and `inbox reply`, still lose such replies. `inbox read` shows which are there.

`TestKnownBugRepliesVanish` shows what stays open.
