# While one command uploads, each other command is stopped by the same loss

Status: open

**Found by** the model that tested the whole system, with `bench/blackbox/restores.sh`. After a restore, a `send` failed three times in a row with one loss, while another `send` on the same conversation was saving files.
Nothing is lost or hidden, and the conversation goes on once the upload has ended.

**Cause.** The uploading command has not met the loss, so the restored store takes its files. `Conversation.Advance` stores a loss only if the command that met it knew all that the conversation's file now does.
The upload saves a file between nearly every other command's start and its refusal, so the loss is told and not stored. That condition came with the fix of [merge-skips-a-later-loss](bug-merge-skips-a-later-loss.md).

**No fix was tried.** The command cannot tell whether the newer file went to the restored store or the lost one, and storing the loss on a wrong guess would hide a lost file.
It could ask the inbox again from the file's present state, while it holds back other commands' updates.

**Test.** `bench/bugs/loss-told-again.sh`. In four runs, six of eight sources were stopped three to eight times. Without the upload, each was stopped once.
