# A reporter's deletion takes what its reporter has not seen

Status: open

**Found by** the model that mended the reporters' page, by reading. Another model then showed both cases in tests.

**How it shows.** A reporter reads a source, the source sends another tip, and the reporter runs `reporter delete STREAM --yes`. Both tips are deleted, although nobody has seen the second. A script that gives the whole ID does the same.
On the page, a colleague takes a source just after Delete has checked it. The Take succeeds, and the tips are deleted all the same.

**Cause.** The deletion does not depend on what its reporter saw. The page compares its mark with the source and then deletes, which takes a few round trips, and the inbox has no deletion that depends on the notes. The command has no mark, so it deletes whatever it finds.

**No fix has been tried.** The command could take the mark that `list` or `read` had shown. The page needs a deletion that the inbox refuses once there is a newer note.

**What to do.** In a script, name each tip with `reporter delete --message REF`. At a terminal, leave out `--yes`, and the command counts the tips before it asks.

**Tests.** `TestKnownBugDeletionTakesAnUnshownTip` and `TestKnownBugDeletionPassesATake`
