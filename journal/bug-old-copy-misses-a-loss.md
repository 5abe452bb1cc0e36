# An old copy of a state is not told that another copy's file is lost

Status: open

**Found by** the third tester of the rules for restores, a model, on the real commands.

**How it shows.** A conversation's file is copied. The original sends a file, which is saved. The copy is put back and connects, and a restore then takes the file.
The source reads "Nothing that you sent is gone". `TestKnownBugOldCopyIsNotToldOfALostFile` shows it in the library.

**Cause.** The mark that the old copy takes covers the file, but its recent list has no entry for it. So it learns that the store went back, and finds nothing missing.
The same fault for messages is mended, since a copy notes those that it leaps over.

**Not tried.** A hello's answer could give the stream's count of files. A state that has heard of fewer would note a gap, and warn of earlier files at any loss that reaches it.
An upload whose receipt was lost leaves such a gap too, so more losses would be called unsure.

**What no rule can mend.** If the restore comes before the old copy has connected, neither end has any trace of what the other copy sent.
