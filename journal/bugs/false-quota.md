# Unfinished attempts made the inbox say "quota" or "full"

Status: fixed

**Found by** five testers: of the core, the service's API, public bug reports, PostgreSQL and the stores (the scripts core/04, service/10, service/18, reports/07, postgres/07 and stores/12).

**How it showed.** A stream that held nothing was refused: the retry of a large message or of a file reply after a crash, four uploads that began together, and a corrected file after an abandoned one.
A repeated key got `full` for a copy that it did not need, and a shared file used up its recipient's loan.

**Cause.** Room belonged to attempts, and only timers gave it back. An upload was checked whole, but charged by the piece.

**Fix.** Every refusal for room goes through `makeRoom`, which says `quota` or `full` only if that would hold without the stream's unfinished bodies. Otherwise it evicts what it needs of those that were replaced or have paused for a minute, and says `busy` while they move.
A message replaces its stream's other spools, and a file reply those of its key. An evicted upload can begin again under its resume key. A new upload leaves room for those that move to finish.
Other streams' uploads give way in the next sweep, if they have paused for an hour and something was refused while space was short. Until then the store is full.
A session tells the store every 15 s that a slow piece is still coming. The embedded store discards all spools as it opens, and deleting a stream discards its paused ones. A batch looks its keys up before it copies, and a shared file borrows only for its record.

**Tests.** Those of `attempts_test.go`, `TestASlowUploadKeepsItsSeatAndItsRoom`, `TestARepeatNeedsNoCopy` and `TestASharedFileLeavesItsRecipientTheLoan`.

**Cost.** Up to a minute of `busy`, and two scans for each call near a limit. A paused upload can lose its start to another of its stream, or in a full store to anyone.

**Wrong guesses.** Reserving declared sizes for good would let a paused upload block its stream. Evicting other streams' uploads at any refusal would let one frame that declares a huge file undo them all. Evicting at every retry makes racing connections undo each other. Adding freed bytes to the room of PostgreSQL's unseen disk overflowed, which the new tests caught.

**Found by the fix's tester.** The fix brought a hang. If two uploads both fitted as they began, and others then took some room, each got `busy` for the other. On a slow line each retry's piece took over 15 s, which counted as a sign of life, so neither ever paused. At 40 kbit/s they filled the line for seven minutes and stored nothing more.
Now the upload that is nearest to its end takes the others' room, and they begin again behind it (`TestOfTwoMovingUploadsThatNoLongerBothFitOneFinishes`).
The fix had also missed copies between databases: after a kill during one, the retry got `full` until a sweep, ten minutes later. Copies now go through `makeRoom` too (`TestABrokenCopyGivesItsRoomToTheRetry`).
