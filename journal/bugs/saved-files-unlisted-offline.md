# The page lists no saved files while the inbox is down

Status: fixed

**Found by** a model that tested the page's replies.

**How it showed.** After a new start the page showed none of the replies' files that were on the computer, so a source could think that there were none.

**Cause.** It listed them only once the inbox had given all its replies.

**Fix.** It also lists them when a call is held up, or receiving fails. The inbox's word then replaces such an entry, so that an unseen reply still waits for its acknowledgement.

**Found in the fix** by its tester, a model. Such a file then stood above earlier replies, which we had put down as a cost. Replies now go by their numbers (`TestRepliesKeepTheirOrderAroundAFileThatWasListedFirst`).

**Test.** `TestASavedFileIsListedWhileTheInboxIsDown`.

**Cost.** None.
