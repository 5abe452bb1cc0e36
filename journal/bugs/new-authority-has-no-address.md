# A new authority was left with no address

Status: fixed

**Found by** the tester of the operator's tools. The charters differed in its address, two against two, and `network-file` then replaced a good file with one that nothing could read.

**Cause.** A handover takes only an address that a quorum names, and nothing noticed that there was none.

**Fix.** Once a member has been signed in without an address, every authority votes for the one that it gives itself. Until that is out, `network-file` fails with the cause, and leaves the file alone.

**Test.** `TestANewAuthorityGetsAnAddressThoughTheChartersDiffer`.

**Cost.** One more handover. The rules of the ledger are unchanged, so authorities of the earlier release agree, though they do not vote this way.
