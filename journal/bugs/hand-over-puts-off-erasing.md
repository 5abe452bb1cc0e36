# A hand-over put erasing off for three seconds

Status: fixed

**Found by** seed 262 of the replicas' simulation, in which what was deleted was still on a disk after a second.

**Cause.** A leader that hands over takes no more entries, so a request for erasing failed. The heir erased only after the three seconds that follow an election.

**Fix.** An heir erases at once whatever the last leader deleted and did not erase.

**Test.** `TestAHandOverDoesNotPutOffErasing`.

**Cost.** That erasing comes three seconds sooner, while calls move to the heir.
