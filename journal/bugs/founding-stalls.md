# A founding never called a relay again that failed its first drills

Status: fixed

**Found by** the tester of the stores, with the script stores/15. Two of twelve relays were cut off from the others for 30 s, and `testnet up` then waited for half an hour.

**Cause.** A relay that had proved too little was wanted for only four drills, which follow each other within seconds, while the vote went on waiting for it.

**Fix.** After ten seconds without a drill, an authority that has no consensus gives such relays a fresh start, for as long as the founding lasts.

**Tests.** `TestAFoundingGoesOnOnceACutIsMended`, `TestRelaysThatWereCutOffAreFoundedOnceRecalled`.

**Cost.** A founding that waits for a relay which stays too slow goes on holding drills.

**What failed.** At first only those relays were called again, once. They and their peers were then founded at half of their capacity, so the climb now goes on until all have settled.
The others keep their readings meanwhile, or one bad relay could keep a quorum from ever having any at the same time.

**A second cause** showed when `TestRelaysFollowTheOnlyAuthorityToANewAddress` timed out on a very busy machine, and in one of 48 runs that shared two cores. The claims' drills had proved next to nothing, so every
fresh start asked for the least size, of which late starts lost a third. A founding that can list nobody now begins again from the claims. `TestAFoundingThatListsNobodyBeginsAgainFromTheClaims` fails without that.
