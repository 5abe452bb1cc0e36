# A confirmed reply never reached a waiting source, if the process that saved it died

Status: fixed

**Found by** the tester of the core, a model.

**How it showed.** Of two processes on PostgreSQL, one died as it sent a reply's commit, of which the server got all but 100 bytes. The service repeated the call at the other and got its number.
`replies --wait` showed nothing until a further reply came. A message could hide from a waiting reader in the same way, and a ban from open connections.

**Cause.** News follows the commit in the same batch, and the server commits without waiting for the batch's end. Only the process that lost the news made up for it.

**Fix.** Each process counts its own announcements since the last news of each other, in each database. At the fourth, after 6 to 8 s, it acts as if anything had happened.
It needs no clock, and a process that hears nothing itself counts nothing. A repeated reply also announces itself.

That first missed a process which died within 2 s of its own or the other's start. A process's first commit now carries news, and one that begins to listen assumes another that it has not heard of (`TestAProcessThatDiesBeforeItsFirstAnnouncementIsMissed`, `TestAProcessThatHasJustBegunToListenMakesUpForAnyThatDies`).

That left a process that had been silent for over 6 s, as after a pause, and then died in its first commit. Nothing shows such a commit, so waiting readers now look again every 6 s, and connected sources once a minute, at 5,000 a second (`TestWhatAProcessCommitsAfterItWasTakenForGoneWakesTheOthers`).

**Not taken.** News inside the commit would make all commits wait for one lock, and would come before they are durable.

**Test.** `TestWhatAProcessCommitsAsItDiesWakesTheOthers` and `TestARepeatedReplyWakesItsSource` both failed before. The tester's script now shows the reply at once, and after 5 s if the call is never repeated.

**Cost.** After any process has stopped, each other checks its connections against the store once, and sends a `missed` event. A process also does so 6 to 8 s after it has connected. The slow beat costs one read a minute for each connection.
