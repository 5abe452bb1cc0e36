# The inbox did not start without `statx`

Status: fixed

**Found by** a model that reviewed the seventh release. Linux before 4.11 lacks that call, and old containers' filters refuse it.

**Cause.** A store's anchor reads its file's birth time with it.

**Fix.** Where the call is missing or forbidden, the anchor goes by the inode, as on other systems.

**Cost.** On such a machine, a file system that numbers its files anew at each mount makes the store look like a copy, and so holds it.

**Test.** `TestAFolderIsAnchoredWithoutStatx`.
