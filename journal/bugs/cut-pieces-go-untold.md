# After `PIECES` was cut, a source was told only if its file was read

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** The manual gives up all files with `truncate -s 1`. If the stream was then deleted unread, its source never heard of the loss.

**Cause.** Only a failed read gave a body up.

**Fix.** A start that has made up for a short file leaves a sign, and reads every body before it serves. The sign goes once all sources' losses are recorded.

**Cost.** That one start reads all that is left of `PIECES`.

**Tests.** `TestASourceIsToldOfAFileThatWasCutAwayAndDeletedUnread`.
