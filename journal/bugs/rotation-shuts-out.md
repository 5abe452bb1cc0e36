# A change of key shut sources out

Status: partly fixed

**Found by** the tester of the operator's tools, a model (the scripts operator/04 and operator/06).

**How it showed.** After `rotate-key`, a source with the earlier key could reach only the process at the inbox's address. And restoring an embedded store's backup from before the rotation
brought the old key back, which the sources that had followed refused.

**Cause.** A stream finds the other processes by their prekeys, and took only those under the key that it knew. The manual's restore replaced the whole folder.

**Fix.** A process's prekey carries the newest certificates of the succession. A stream also tries the processes whose certificates lead from its key, and checks them first,
so that another inbox cannot draw it away. The manual restores only `store/`.

**Test.** `TestAStreamWithAnEarlierKeyFindsTheInboxsOtherProcesses` and `TestTheManualsRestoreOfAnEmbeddedStoreKeepsTheNewKey`. The script operator/06 holds the old command, so it needs the new one put in.

**Cost.** A prekey grows by about 190 bytes for each rotation, within its limit of 2,048, as an addition that older programs skip.

**Limits.** Three rotations fit, or two beside a very long host name. A source that has missed more needs the process at the address once. So does one that has the new key before the next consensus lists it,
as with any process that has just started. A source with an earlier key sends no early data on its first connection.

`TestKnownBugRotationShutsOut` shows the limit with four rotations. A proof for each earlier key takes at least its signature of 64 bytes, so no prekey has room for all. Two remedies were thought through, and neither was built.
Bare keys and signatures would fit seven rotations, but only in place of the certificates that earlier programs read. Unproven hints at earlier keys would fit, but any listed inbox could then draw another's sources whenever its address failed, which is worse than the bug.
It would take another way to publish the whole succession.

**The argument, checked** by a model that did not write it. It holds for proofs within one prekey. Publishing the succession apart from the prekeys is left to try.
