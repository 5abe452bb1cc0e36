# An old copy of a state can miss a reply that another copy took

Status: partly fixed

**How it showed.** After a loss, an old copy of a state got none of the held replies that a later copy had taken.

**Fix.** A replay leaves out only what the state itself had reached, and nothing if a later copy has passed a loss. [The rules for restores](restores.md#what-testers-found) have the options.

**What stays.** One copy takes a reply. The store goes back, an old copy takes another under that number, and the store goes forward again. The old copy then passes the first reply, which `TestKnownBugOldCopySkipsAfterTwoRestores` shows.
Two copies that both go on can do the same across one restore. Counts cannot name a branch. Marks could, but every loss beyond the recent list would then send a stream's whole history again.
