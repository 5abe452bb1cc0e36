# Leads about how a source receives replies

The testers, who are models, left these without a script.

| Lead | Outcome |
| --- | --- |
| A failed handler leaves its file confirmed, and a deletion of the stream then erases it. Such a file comes as withdrawn, or after a loss not at all. | [Fixed](bugs/file-taken-before-its-handler.md). A file that the service withdraws before it is handled still comes as withdrawn, with its path. |
| A former reporter's replies are called forged, and its files received. | [Fixed](bugs/withheld-reply-called-received.md). |
| A sealed reply that is posted again after a restore is withheld. | [Fixed](bugs/sealed-repost-arrives-twice.md). |
| `Receive` fails with "the stream is closed" after a restore. | Not reproduced. Its likely cause is [gone](bugs/unshown-file-dropped.md). |
| To send a stored file on again gets `not_found` if a restore took the original. | By reading, that answer is true. |
| A file that an earlier release downloaded stays untaken after a restore, or comes as new. | By reading, its state [lists no downloads](bugs/old-deletion-called-taken.md). `replies --all --into` confirms it. |
| `replies` shows about 40 replies a second on a busy machine. | Not measured. |
| After a failed handler and a restore, replies came as 60, 59 and 61. | By its record, the handler had failed on 59, which may have been stored all the same. The restore put another reply first, and 59 kept its number when it came again. That is [fixed, except after a kill](bugs/reply-numbers-go-back.md). |
| A kill leaves a lock with a file's name. | [Fixed](bugs/lock-keeps-a-files-name.md). |
