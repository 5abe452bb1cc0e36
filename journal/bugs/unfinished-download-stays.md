# An unfinished download could stay in a source's folder for good

Status: fixed

**Found by** the tester of the source's side, a model.

**How it showed.** A download is interrupted, and leaves a `.part` or an `unopened-…-sealed` file. That file stays if a restore then takes the reply, or if `replies` without `--into` is the first to hear that the reply was withdrawn. It takes up disk, and no reply is lost.

**Cause.** Such a file was removed only while its own reply was handled by a call that has the folder. After a restore the reply never comes again. After a withdrawal it has been handled without the folder. Nothing swept the folder.

**Fix.** Once a call with a folder has saved every file that the inbox has, it sweeps that folder, if no other call is downloading. `Download` does so for the replies that it was asked for.
A part is removed. What is whole may be the only copy, so it is opened and gets its name, and a notice says where it is. The part of a spoilt file stays, since its download can go on.
Conversations may share a folder, so the sweep takes only what the conversation's book names. A small file was not in the book until it was handled, and is now entered before its download.

**Tests.** `TestAnEnvelopeWhoseReplyIsGoneIsOpenedOrRemoved` and `TestOnlyAConversationsOwnPartsAreRemoved`.

**Cost.** A call lists its folder once more, and a batch of small files takes one more write. What an earlier release left is not swept, since its name has too little of the ID to show whose it is.
