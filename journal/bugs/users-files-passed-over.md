# A gateway's files that could not be read were passed over

Status: fixed

**Found by** a model's search of the library for dropped errors.

**How it showed.** `EraseState` returned nil although it could not list the users' folder, or read one of its files for a reason other than permission. And if a file of an earlier release could not be read or renamed, its user drew new entries without a word.

**Cause.** The errors of `os.ReadDir`, `os.Rename` and the read were dropped, so "unreadable" counted as "not there".

**Fix.** `EraseState` and `NewUser` return them. The daily pruning still skips such a file, and tries again the next day.

**Test.** `TestUsersFilesThatCannotBeReadAreNotPassedOver`.

**Cost.** While such a file of an earlier release is there, `NewUser` fails for every user, with an error that names it.
