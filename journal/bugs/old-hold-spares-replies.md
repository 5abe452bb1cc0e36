# After a backup of a held inbox, `--replies withdraw` sent a withdrawn reply

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A reply was posted during a hold, backed up, and later withdrawn. After a restore of that backup it was sent despite `--replies withdraw`, and both holds had one `as_of`.

**Cause.** The backup brought its hold along, and a hold spares the replies that are posted during it.

**Fix.** A restore, a copy, and a count of syncs which shows a later resumption each begin a new hold.

**Cost.** Replies that were posted before a held store was copied count as from before its hold.

**Tests.** `TestAHoldThatComesBackSparesNoReply`.
