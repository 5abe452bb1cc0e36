# A phone was not warned that replies may come again

Status: fixed

**Found by** the model that [compared the documents with the code](../promises-settled.md).

**How it showed.** A conversation does not know every earlier reply if it has carried a stream on, or has had over 16,384. After a restore the library then warns that replies may repeat. A phone's `OnLoss` got that warning only if something of the user's was gone too.

**Cause.** The binding left out every loss that is `Harmless`, which speaks only of what the source has sent.

**Fix.** It also passes on a loss that has `RepliesMayRepeat`. The page leaves out the same losses, and has no place for that warning, which is part of [replies-repeat](replies-repeat.md).

**Since then,** [no reply repeats](../replies-by-id.md), so the warning and its test have gone.

**Cost.** A phone's `OnLoss` can be called although nothing is to be sent again.
