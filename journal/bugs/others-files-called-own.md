# A long loss could name files as gone that the inbox had

Status: fixed

**Found** during [the unreleased work](../unreleased-work.md), which does not record by whom.

**How it showed.** A restore took more than the recent list holds. If another copy of the conversation had sent files, or there had been an earlier loss, `replies` told the source to send files again that the inbox still had.

**Cause.** The stream's count of lost files was taken for that many of the source's own last files.

**Fix.** Only those that must be its own are named, and the rest are called unsure. It costs nothing.

**Tests.** In `TestASourceAcrossARestore`, the four cases that follow "a loss beyond the recent list is told".

## The test that failed by chance

One of them once gave `unsure_messages` 1 for 0. We first suspected a race between a send's text and its files, but the send that decides it has no text.

It has 130 files, and the recent list holds 128 items. A command stores receipts in the groups in which they come. If all came at once, only the last 99 files reached the stored list, and message 1 stayed in it.
If they came in several groups, all passed through, and message 1 left. The source could then not ask for it, and said so. Both answers name the same messages and files as gone, and the second is [the doubt that remains](loss-casts-doubt-on-the-rest.md).

So the test demanded one of two orders. It now forces the second with two sends, and a new case demands 0 where no message is lost. `TestHowReceiptsAreGroupedChangesOnlyWhatCanBeAsked` forces both.
