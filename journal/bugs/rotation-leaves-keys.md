# A killed `rotate-key` left copies of keys behind

Status: fixed

**Found by** the tester of the operator's tools, a model, who killed `rotate-key` at each of its calls on files.

**How it showed.** Files named `.store.key.*.unfinished` stayed in the inbox's folder, and the next rotation did not remove them. They hold the key of a PostgreSQL store.

**Cause.** A write removes only those leftovers of its file that are over a minute old, since a newer one may be another writer's. A rotation that is repeated at once spared them, and with the embedded store nothing else writes that file.
The same went for the new key and for `succession.pem`.

**Fix.** A rotation erases the leftovers of all three while it holds its lock. It does so only once `store.key` exists, since an inbox that is starting could otherwise give that name to a file that had just been overwritten.

**Test.** `TestARotationErasesWhatKilledOnesLeft` fails without the fix.

**Cost.** None. The leftovers stay until a rotation is run again.

**Brought by the fix,** and found by its tester, a model. Of two rotations at once, the first erased the key that the second was still writing. The second then claimed the name `identity.key.next`, failed to rename, and left that empty file, which refused every later rotation.
A write of a new file now gives its name back if the rename fails (`TestANewFileThatCannotBePlacedLeavesItsNameFree`).
