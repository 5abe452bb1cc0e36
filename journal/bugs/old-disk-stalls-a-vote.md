# An authority on an old disk could stall a vote that needed it

Status: fixed

**Found by** `TestEpochsGoOnWithOneAuthority/restored_from_an_old_disk`, which timed out once on a busy machine. Thirty-six more runs passed.
It showed once the authority was stopped within 150 ms of casting a ballot, again and again, and a second one was stopped as soon as the first had caught up: 2 of 24 networks stalled within 80 s.

**Cause.** The authority had prevoted before it lost its disk, so it rightly refused to prevote again. The others passed its old prevote back, with their own, before it had reached that step.
CometBFT counts prevotes only as one arrives, and normally that includes the member's own. Here none came, so the authority never precommitted, and the other two waited for it until the fourth returned.
All three wait likewise if the old prevote is known only to the one that stopped, or if the authority had precommitted a block that it no longer has.

**Fix.** A member that has waited ten timeouts for prevotes, while a quorum answers it, goes on to precommit. That is always safe. `TestAQuorumGoesOnThoughOneOfItHasLostItsPrevote` fails without it.

**Not built.** Ending a wait for precommits in the same way would let members whose peer ports are blocked drift into different rounds.
So an authority that loses its disk after it has precommitted [still counts as one of the f](../../docs/authorities.md#losing-more-than-f-disks) until that vote is decided.

**Wrong guesses.** A relay's newer header, or a checkpoint that too few vouch for, might keep it out. It had caught up in both stalls.
