# A damaged file is called saved when it is sent again

Status: open

**Found by** asking which files the [mending of repeats](bodies.md#damage) leaves out. If the disk has spoilt such a file, a repeat under its key is called saved, and the inbox still has no readable copy. A new key brings a new copy.

**Cause.** A repeat is recognised by its upload's `closedRecord`. `checkRepeat` reads the file first only if that record has its place, which earlier releases did not write and only a lone embedded store does now.
So no file in PostgreSQL is checked. Nor is one on replicas, but they have other copies, and a replica gives way once it meets the damage.

**What would mend it.** Older records need a pass that finds their files by id, since a search at each repeat would let a few bytes from a source cost a scan of its stream.
For PostgreSQL, its errors would also have to become `kv.ErrDamaged`, and processes of an earlier release that share the database would have to keep the place right. Neither has been tried.

**Test.** `TestKnownBugDamagedFileCalledSaved` damages a file whose record lacks its place, in an embedded database that is lone or passes for shared. It runs neither PostgreSQL nor an earlier release.
