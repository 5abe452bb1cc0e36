# A restore brought a revoked token back

Status: fixed

**Found by** the review of what the project had admitted, and by the tester of sealed tips and tokens, a model.

**How it showed.** Only the machine that revoked a token noted that in its folder. After a restore the token worked at the others until that machine checked one, and for good if its folder was lost, or its disk had been full.

**Fix.** A backup cannot know of later revocations, and a folder may be an old copy. So `inbox restore` leaves out every named token.

A restore with other tools cannot be noticed. So the store lists the last 1,024 revocations, and every process copies them to its folder as it hears of one. It revokes them again as it starts, and whenever its store may have been replaced.
The tester of that fix found that what an earlier release had noted stayed in one folder, so a process now adds its notes to the list (`TestARevocationThatAnEarlierReleaseNotedReachesEveryMachine`).
`token revoke` fails if its note cannot be written, and the process keeps trying. Only if the store and all folders go back together is nothing left that knows, and [that is open](old-folder-revives-a-token.md).

**Tests.** `TestABackupBringsNoTokenIntoAFolderThatIsLost`, `TestEveryMachineNotesARevocationAndRepeatsItAsItStarts` and `TestARevocationThatCannotBeNotedIsToldAndNotedLater`.

**Cost.** Each reporter needs a new token after `inbox restore`.
