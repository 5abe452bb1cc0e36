# While one command uploaded, each other command was stopped by the same loss

Status: fixed

**Found by** the model that tested the whole system, with `bench/blackbox/restores.sh`. After a restore, a `send` failed three times in a row with one loss, while another `send` on the same conversation was saving files.

**Cause.** The uploading command has not met the loss, so the restored store takes its files. `Conversation.Advance` stores a loss only if the command that met it knew all that the conversation's file now does.
The upload saves a file between nearly every other command's start and its refusal, so the loss was told and not stored. That condition came with the fix of [merge-skips-a-later-loss](merge-skips-a-later-loss.md), and it stays.

**Fix.** A command whose loss was not stored holds back the other commands' progress, and asks the inbox again from the file's present state. It tells that loss too, if it differs, and stores it.
The others wait for at most 30 s, in case it has been suspended. The condition in `Advance` keeps that safe.

**Tests.** `TestALossIsToldOnceThoughAnotherCommandHasMovedOn`, and `bench/blackbox/loss-told-again.sh`, in which each source is now stopped once. Before, six of eight were stopped three to eight times.
A case of `TestCommandsThatOverlap` expected the next command to tell a loss again. It now demands that the first tells it and the next does not.

**Cost.** Such a command makes one more connection, and an upload pauses between two files for that long.
`restores.sh` is back from 30 tries to three, and repeats only a run that itself ended with a loss.
