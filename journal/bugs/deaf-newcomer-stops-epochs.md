# A new authority with a closed peer port stopped the epochs

Status: fixed

**Found by** the tester of changes of authorities, a model, on real processes.

**How it showed.** One of three authorities was replaced by one whose peer port was blocked. The change was made, and no epoch followed, even with the old charter back.

**Cause.** A newcomer catches up over HTTP, so it counted as ready without ever having reached a peer port.

**Fix.** An authority that stays counts a newcomer only once that has connected to it on a peer port.

**Wrong guess.** At first the outgoing one waited too. But the new charter lacks its address, so for half of all keys the two never connected. Then it checked nothing, and the tester of these fixes, a model, showed a quorum of leavers voting in a deaf newcomer. Now it takes the newcomer's word that it has met a member.

**Tests.** `TestANewcomerWhosePeerPortIsBlockedIsNotHandedTheNetwork` and `TestAQuorumThatIsLeavingHandsNothingToANewcomerThatCannotConnect`.

**Cost.** Peer ports are open only around votes, so a change may take one more epoch.
