# A circuit waited a minute for a dead stand-in once both of its user's entries were unlisted

Status: fixed

**Found by** a test. `TestCircuitsOutliveEntriesThatDieForGood` failed on its usual seed after an unrelated change, and on many other seeds at 67f89e29. One death cost 62 s.

**Cause.** An entry counts as absent only once another relay has answered, and those are asked from the first entry's list of stand-ins. With both entries dropped by the consensus there was no list until the next dial, so nobody was asked, and the circuit waited for its link to close.

**Fix.** The client then draws its new entries at once, as its next dial would. The test passes on seeds 1 to 150.

**Cost.** There is none. Only the consensus can bring that draw about.

**Test.** `TestCircuitsOutliveEntriesThatDieForGood`, unchanged.
