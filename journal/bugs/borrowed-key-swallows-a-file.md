# A codename's new letter was called saved without its file

Status: fixed

**Found by** a model that tested the fixes for letters. No release had it.

**How it showed.** A codename's program ended just before a letter's last receipt. A reporter deleted its file, and the source attached that to a new letter. The page called both parts saved, and only the text arrived.

**Cause.** To [finish a half-sent letter](codename-repeats-a-half-sent-letter.md), a letter took the key that an earlier one with the same files had left at the inbox. Under that key the file was a repeat.

**Fix.** No letter takes another's key. To pass over the keys of whole letters would not have been enough, since the first files of a half-sent one can be deleted too.

**Cost.** What a codename sends again of a half-sent letter arrives twice, as in the seventh release.

**Test.** `TestACodenamesNewLetterBringsAFileThatWasDeleted`
