# A reply's file that filled the disk stopped all sending

Status: fixed

**Found by** the tester of the page, a model.

**How it showed.** A download filled the conversation's disk. Nothing could then be sent or read, even after a restart, and the page could remove the part only by forgetting everything.

**Cause.** A part stayed after any failure, so that the next try could go on from it.

**Fix.** A download that runs out of room removes its part. The inbox still has the file, untaken.

**Test.** `TestAFileThatFillsTheDiskGivesItsRoomBack`.

**Cost.** That file is fetched from its start once there is room.
