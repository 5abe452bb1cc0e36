# After a copied store and a power cut, a machine did not start

Status: fixed

**Found by** the tester of the replicated inbox, a model. `store/peer` was empty.

**Cause.** A start syncs the files that it finds, but that one was not on its list.

**Fix.** It is, with the other small files that the list lacked. The test compares the list with a real folder.

**Test.** `TestAStartSyncsEveryFileBesideTheReplicas`.

**Cost.** A few more syncs at a start.
