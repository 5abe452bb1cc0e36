# An interrupted letter's saved file arrives twice behind 1,024 others

Status: fixed

**Found by** the design, for `send`. Its test showed the same for `Flush`, which gave no warning.

**How it showed.** A letter was interrupted after a file's receipt, and carried on after 1,024 other files. That file arrived again. Behind 256 others, it already got a second number.

**Cause.** A repeat offered every file again, and relied on the inbox to recognise it.

**Fix.** A repeat gives the receipt that its record has, if [the file's content](repeat-calls-changed-content-saved.md) and its reporters' keys are unchanged and no loss has come between. The conversation keeps the numbers of all the files that the inbox recognises. A file whose receipt never came is [still at risk](send-repeats.md).

**Test.** `TestASavedFileIsNotSentAgainBehindManyOthers`. `TestASavedFileReachesANewReporterOnlyUnderANewKey` guards one of the conditions.

**Cost.** One more field in version 6 of the conversation's file, and up to 11 kB of numbers.
