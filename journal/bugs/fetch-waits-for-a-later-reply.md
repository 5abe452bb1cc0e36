# A page saved no further file while a later reply was unseen

Status: fixed

**Found by** `TestRepliesKeepTheirOrderAroundAFileThatWasListedFirst`, which failed in CI, and then in 14 runs of 67.

**How it showed.** `POST /api/fetch` stopped short of a file that was listed and not yet seen. A program that marks a reply as seen only once it has the file waited for ever. Nothing was lost.

**Cause.** Before a call lets its replies count as received, it waited for every listed reply to be seen, even those that only another call had reached.

**Fix.** A call waits only for the replies up to the highest that it has listed itself.

**Test.** `TestFetchingDoesNotWaitForALaterReplyToBeSeen`, which fails without the fix. The first test is unchanged, and passed 48 runs.

**Cost.** None.
