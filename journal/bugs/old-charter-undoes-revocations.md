# Old disks brought back a retired key and a disallowed inbox

Status: fixed

**Found by** the tester of changes of authorities, a model, on real processes.

**How it showed.** Three of four authorities went back to copies of their whole folders. The manual's recovery did not work. With the checkpoint copied to one more, they handed the network back to a retired key, and allowed a revoked destination.

**Cause.** The charter is on the same disk, and has no date, so the old one read as a new wish. It also did not name the member that had the newest disk.

**Fix.** An authority stores the members, witnesses and destinations that it has known in force, and votes for none of them that was removed unseen. The recovery now begins with handing out the newest charter.

**Not built.** A ban on every retired key would keep a member from ever returning, and do nothing for destinations. To believe a member that neither the disk nor the charter names would need the handovers checked inside the log.

**A wrong step.** At first such an authority also voted for every destination that had come since, so that a recovery would cut no new inbox off. The tester of these fixes, a model, showed that it then voted against its own operator's later `disallow`.
Now no vote names a destination that its charter lacks.

**Tests.** `TestFoldersThatGoBackUndoNoRevocation` and `TestAMissedDisallowChangesNoLaterVote`.

**Cost.** An authority that was down during a removal must take the charter in force before it can vote to undo it. Copies that an earlier release wrote, and an empty `state`, rest on the manual's step. Without that step, a quorum of old charters also still drops what was added since.
