# `replies --into` called a whole file deleted

Status: fixed

**Found by** the testers of the clients and of the sources (the scripts clients/15 and sources/14), and again by a later tester of the clients.

**Cause.** A deleted reply has no size, so a `.part` that lacked only its last sync could not be told from a short one, and was removed.
And 1,024 replies later the inbox has forgotten the code that a saved file's name holds.

**Fix.** Before a download's last piece is written, the digest of the whole goes into a hidden file. A `.part` that matches it is finished by the next run, whatever has become of the reply.
One that a power cut has spoilt does not match. For a forgotten reply, the files with its number are named, with a word that they may be another conversation's.

**Test.** `TestAWholeDownloadIsFoundAfterItsReplyIsDeleted`. Both scripts pass.

**Not built.** The size in the part's name would have let a spoilt file pass. A code made from the conversation's secret would have renamed every saved file.

**Cost.** Each download is read once more.
