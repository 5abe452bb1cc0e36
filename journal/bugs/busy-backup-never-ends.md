# The backup of a busy shard never ends

Status: fixed

**Found by** a model that tested the inbox at its limits.

**How it showed.** A lone inbox was offered 60,000 messages a second. After 30 s its backup had 76 MB, and its store 960 MB.

**Cause.** A backup takes one page between two commits, and a busy commit writes more than a page holds. Nothing ended a backup that only kept pace.

**Fix.** A shard that writes over half as fast as its backup reads now waits for it between commits, for at most twice as long as the commit took. That backup ended after 17 s. One that has only kept pace for 512 MiB begins again, and fails with its reason after five tries.

**Cost.** Meanwhile that inbox saved 39,000 messages a second in place of 55,000. A backup that keeps ahead costs nothing.

**Test.** `TestTheBackupOfABusyShardEnds`.
