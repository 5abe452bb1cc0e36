# A reporter's token reaches other reporters' tips

Status: open

**Found by** the review of what the project had admitted.

**How it shows.** Any named token fetches every envelope, reads unsealed streams, and can fill any stream's room for replies. With `--may-delete` it deletes tips that are sealed for others, even unread.

**Cause.** An envelope does not name its reporters, so the inbox cannot tell whose a tip is.

**Why it stays.** A fix needs envelopes with which a reporter can prove to the inbox that it can open them. That changes every source's program, and the tips that are stored would lack it. It was not built.

**Test.** `TestKnownBugTokenTooWide`.
