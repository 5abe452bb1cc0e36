# A relay's quota was miscounted after a crash, or on a full disk

Status: partly fixed

**Found by** the tester of the operator's tools, with the script operator/13. A quota of 500 TB was lowered to 500 GB, and a crash then counted 2.5 TB. The manual itself admitted the full disk.

**Cause.** The file runs ahead of the use, and was rewritten only when it was too little ahead. And each write made a new file, for which a full disk has no room, so a restart forgot all use since.

**Fix.** The file is also rewritten when it is too far ahead of the present rule. It is padded to one sector and overwritten in place, which needs no free space.

**Tests.** `TestACrashAddsOnlyTheMarginOfThePresentRule`, `TestRecordingUseTakesNoMoreSpace`.

**Still open.** A full file system that copies on write, such as Btrfs or ZFS, can refuse even that write, and so can a disk that was full before the file existed. The relay then warns and carries on.
Stopping instead would take relays out of service for a full disk. Packets that others send to a relay cannot be capped by it.
`TestKnownBugQuotaMiscounted` shows the forgotten use, with a limit on the size of files in place of such a file system.

**Cost.** The file is 512 bytes, in the same format.
