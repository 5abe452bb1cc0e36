# `replies` passed a reply that it had not shown

Status: fixed

**Found by** a model that tested the fixes to the source's commands. A restore ended the stream while `replies` had a file reply in hand. The command was then stopped in the download, or could not print. Later runs never showed that reply as new.

**Cause.** To accept the loss, the command stored the stream's whole state, which was past every reply that it had received.

**Fix.** If showing fails, the command leaves the loss for the next one to tell.

**Test.** The case "a loss passes no reply that could not be shown" of `TestCommandsThatOverlap`.

**Cost.** None.
