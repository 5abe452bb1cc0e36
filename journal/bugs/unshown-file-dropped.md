# After a restore, a file that was downloaded and not shown never came again

Status: fixed

**Found by** the testers of the source's commands and of the library, both models.

**How it showed.** `replies --into` was stopped among 250 files, and the inbox was restored. A few were never shown, and the newsroom saw them as received. So it went if a `Flush` met a restore while another goroutine's handler had a file.

**Cause.** After a loss, a stream drops any reply whose download its state lists. Downloads reached the conversation's file before their replies were shown: past a guard that saw only the last 128 items, or from another call's stream, since a resumed stream takes over its predecessor's transfers.

**Fix.** A download is listed only when it is confirmed, which now [follows the handler](file-taken-before-its-handler.md), so the guard is gone. A conversation's streams succeed no other. That also keeps one call from closing another's with "the stream is closed".

**Tests.** `TestFilesThatWereDownloadedAndNotShownOutlastARestore` and `TestAConversationTakesNoDownloadFromAnotherStreamOfItsClient`.

**Cost.** None beyond that fix.
