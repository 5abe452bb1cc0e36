# A relay's quota was miscounted after a crash, or on a full disk

Status: fixed

**Found by** the tester of the operator's tools, with the script operator/13. A quota of 500 TB was lowered to 500 GB, and a crash then counted 2.5 TB. The manual itself admitted the full disk.

**Cause.** The file runs ahead of the use, and was rewritten only when it was too little ahead. And each write made a new file, for which a full disk has no room, so a restart forgot all use since.

**Fix.** The file is also rewritten when it is too far ahead of the present rule. It is padded to one sector and overwritten in place, which needs no free space.

**Tests.** `TestACrashAddsOnlyTheMarginOfThePresentRule`, `TestRecordingUseTakesNoMoreSpace`.

**Later fixes.** A full file system that copies on write, such as Btrfs or ZFS, can refuse even that write, and so can a disk that was full before the file existed. The relay now pauses once it has used what the file covers.
A tester also saw, by reading, that a new `reset_day` between the period's start and today forgot the use since that day. The file now names the period's last second, and after a change the use counts until the new day next comes.
`TestUseThatCannotBeRecordedIsNotAllowed` and `TestANewResetDayForgetsNoUse` show both.
The first form of that fix added a key to the file, with which a relay of fde07fa did not start (the script break-operator/04, by the tester of these fixes). `TestTheFileHasOnlyTheKeysOfItsVersion` guards against that.

**Starts on such a disk.** A relay that could write nothing got a margin of 0.5% on trust, and each restart forgot that and gave another. A file that cannot be written looks the same after one start as after a hundred, so no margin is safe.
The relay now starts paused, `status` says why, and it serves within 30 s of the disk taking a write. `TestARelayThatHasNeverRecordedItsUseWaits` and `TestARelayWithAQuotaServesOnlyOnceItsDiskTakesTheCount` show it.
`TestARelayStartsOnAFullDisk` had a quota, and so demanded the margin. It now runs without one.

**Limits.** Packets that others send to a relay cannot be capped by it, and a paused relay still follows the consensus.
A lead that a small quota prints as "0 GB" was wrong, by reading: a size prints in the largest unit that it fills.

**Cost.** The file is 512 bytes, in the same format. A relay with a quota pauses, and ends its circuits, a few hours of full use after its disk stops taking writes, or at once if it restarts then. After a change of `reset_day`, one period may count too much.

**TLS handshakes were not counted.** A tester of quotas, a model, made 8,000 connections that sent nothing. They moved 15.2 MB past a quota of 10 MB, and the relay counted 0.26 MB, since it knew only the datagrams within tunnels.
It now counts every connection, its bytes until the first frame, and the Hellos that it drops (`TestHandshakesAreCounted`).
