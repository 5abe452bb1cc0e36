# A deletion can pass a Take of which it has no sign

Status: open

**Found by** the model that mended [the other cases](deletion-passes-news.md), by reading. `TestKnownBugDeletionPassesAnUnseenTake` shows the first case below.

**How it shows.** A reporter deletes a source's tips, and is not told that a colleague has taken it.

- The taker has yet to check the invitation that has added the deleter, so the Take is not sealed for the deleter.
- The Take was made when the source had written only to its taker. Those tips have since been deleted one by one, or the deleter knows none of the other readers of the later ones.
- The notes have no room for the deletion's claim, and a Take finds room between the deletion's look at the notes and its next call. That call takes one tip, or the source's received replies and uploads, and the deletion then stops.

**Cause.** A note that a reporter cannot open may be about any source. Refusing whenever there is one would stop nearly every deletion. A full inbox keeps no room for claims, and only deleting makes any.

**What to do.** Have every reporter check each new invitation at once. Take a source again once it has written to more reporters.

**What would fix it.** A Take could be sealed for the latest masthead's reporters among a tip's readers, and the taker's page could post it again when a source gains readers. The inbox could keep room for claims.
