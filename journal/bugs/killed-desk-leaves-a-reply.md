# A killed reporter's program left a reply's file in the clear, and an old index

Status: fixed

**Found by** a model that tested the guards.

**How it showed.** After a kill in mid-answer, `.reply-*` in the reporter's folder held the answer's files, and outlasted `reporter list` and the source's deletion. After a kill in mid-save, `.index.age.*.unfinished` outlasted later lists, and with it the words of tips that had since been deleted.

**Cause.** The page copied files to the disk as they were, and only its next start removed them, without overwriting. An unfinished index was erased only by a save that came over a minute later and had something to write.

**Fix.** The copy is encrypted for a key that is only in memory. Every command removes the copies that are left. An earlier release's are in the clear, so it first overwrites any that is over a day old. A younger one may belong to a program that is still sending it.
Every save, even with nothing to write, erases unfinished indexes unless another program holds the lock for saving.

**Cost.** An answer's files are encrypted once more and decrypted twice, and are no longer overwritten. In three runs on a busy machine, copying 200 MiB, reading it twice and removing it took 0.9 to 1.1 s, against 0.3 to 1.0 s, and 1 kB took 3 ms against 5 to 9. Each save lists the folder.

**Test.** `TestASpoolHasNothingInTheClear` and `TestADeskErasesWhatAKilledProgramLeft`.
