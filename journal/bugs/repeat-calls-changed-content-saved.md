# A repeat says "Saved" for content that the inbox has never had

Status: fixed

**Found by** the tester of the fixes to sending, a model.

**How it showed.** A `send` was interrupted after a file's receipt, and a program changed the file through a mapping. The repeat called it saved, and the inbox had only the earlier content.

**Cause.** [An earlier fix](saved-file-repeats-behind-others.md) gave the old receipt if the inode, size and times were the same. A write to a mapped page that is already dirty changes none of them.

**Fix.** The record has a keyed digest of each file's content, and a receipt holds only for the same.

**Test.** `TestARepeatSendsAFileThatChangedThroughAMapping`.

**Cost.** Every `send` reads its files through before it begins, as keyed and sealed ones already did. Version 6 of the conversation's file has one more field.
