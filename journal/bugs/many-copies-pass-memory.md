# A machine that is given many copies passes its memory for caches

Status: open

**Found by** the model that built [changes of machines](../changing-machines.md), as a limit of its design.

**How it shows.** One of twelve machines starts with 6 copies of 24 shards, and comes to hold all 24 as its peers fail. Its caches may then take 1.3 times their part of `memory`, and so may its logs. It cannot happen with up to six machines.

**Cause.** A replica keeps the memory that it had at its start, and a machine leaves room for only twice its share.

**Does it break a promise?** Yes: that an inbox keeps to its memory.

**Why it stays.** Room for every shard would give a large inbox an eighth of its caches, and Pebble's cache cannot shrink while it is open. No fix has been tried.

**What to do.** Restart such a machine, which divides its memory anew.

**Test.** `TestKnownBugManyCopiesPassMemory` adds up what each copy is given. No run has measured it.
