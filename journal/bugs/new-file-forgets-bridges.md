# A newer network file made a source forget its bridges

Status: fixed

**Found by** the tester of changes of authorities, a model, on real processes.

**How it showed.** Half of the authorities were replaced while a user of bridges was away. With the renewed file and no `--bridge`, `send` went straight to the entries.

**Cause.** The file led to a new default folder, and the note was in the old one. Only a consensus ties the two together, and fetching it shows the user to their network.

**Fix.** Until a default folder has a consensus, the note of any other default folder counts for it.

**Test.** `TestANetworkFileWithOtherAuthoritiesDoesNotForgetTheBridges`.

**Cost.** Someone who uses bridges for one network needs `--no-bridge` once to use another directly.
