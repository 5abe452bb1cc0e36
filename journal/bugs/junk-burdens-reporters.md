# Junk grows a reporter's memory, and slows the first list

Status: open

This is what remains of [texts-exhaust-the-reporters-memory](texts-exhaust-the-reporters-memory.md) and [one-stream-stalls-every-desk](one-stream-stalls-every-desk.md).

**Found by** the model that mended those, with ten times the junk that had shown them.

**How it shows.** A first `reporter list` printed rows within 9 s, but in two of three cases it ended only after 44 and 149 s. A reporter's memory grows with the number of messages and streams, and only the inbox's room limits that.
In the test, 200 files for a colleague in place of 20 take the index from 11 to 31 kB, and the first list from 20 to 200 downloads.

**Cause.** A reporter's program reads the start of every message to learn whose it is. It keeps what it has learnt in one index, all of which is in memory. Only the words in that index are bounded.

**No fix has been tried.** The index would have to be read from disk in parts.

**What to do.** Keep the reporter's folder, since later lists read only what is new, and have the operator ban and delete the junk.

**Test.** `TestKnownBugJunkBurdensReporters` counts bytes and downloads, and times nothing.
