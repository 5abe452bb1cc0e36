# One stream fills the whole inbox for a year, and nothing can be deleted

Status: fixed

**Found by** a model that tested the inbox at its limits.

**How it showed.** With a `capacity` of 8 MB and a `quota` of 1 MB, one stream sent 165,000 tiny texts, which the service deleted. All chat then got "disk is full", also after that stream had been banned and deleted.

**Cause.** Each text leaves 48 bytes that recognise its retries, and those counted against no quota. A deletion repaid the whole loan from the reserve, so a stream borrowed it again and again, and left some of it behind each time. Only expiry dropped such remains.

**Fix.** Beyond 32 KiB, a stream's remains count against its quota, and the archived keys of its replies against theirs. They are worked out from counts that every release has stored, so the format stays.
What is remembered during a loan stays borrowed, and an answered stream with large remains loses its right to half of the reserve. That stream now stops after 20,765 texts.

Deleting a banned stream frees its remains and its waiting replies, if the remains have 128 KiB or more. The ban is then final, since a repeat could otherwise be saved twice. Smaller streams keep theirs, so an ordinary ban can still be lifted.

The service also had no more room than the streams that it had answered, so it could not reply before it deleted. It may now use an eighth of the reserve more.

| Option | Why not |
| --- | --- |
| Forget old texts | A repeat under a key would arrive twice. |
| Count the last 4,096 keys of replies too | They take up to 700 kB and then grow no more. A small quota would stop a service that uses serials for good. |
| Free the remains at the ban | A service that deletes as it reads could then lift no ban. |

**Cost.** A stream can send only about 40 million texts with the default quota, and then needs a successor. One that has passed a small quota already is refused after the upgrade.
A full shard still refuses replies, so a service has to delete what it has answered so far. [Many streams](floods.md) can still fill five sixths of the store.

**Tests.** `TestWhatAStreamLeavesBehindCountsAgainstItsQuota`, `TestTheKeysOfRepliesCountAgainstTheirQuota`, `TestNoStreamLeavesItsRemainsInTheReserve`, `TestDeletingABannedStreamFreesItsRemains` and `TestAServiceCanAnswerWhenAnsweredStreamsHaveFilledTheStore`.
