# A stream that was behind starved among files

Status: partly fixed

**Found by** the review of what the project had admitted (K17, K16). In a surge, a stream with over 32 KiB of small messages waiting joined the store's queue for bulk, behind every upload.

**Cause.** The queue was chosen by an operation's size alone.

**Fix.** Such backlogs have a queue and a share of each commit to themselves. [An earlier try](surge.md) put them with the small operations, and was undone because a flood would then stand in front of everyone's chat.

**Tests.** `TestABacklogOfChatPassesFiles`, and for the flood `TestBacklogsOfChatHoldUpNoOtherChat`.

**Cost.** A commit may take 1 MiB more.

**What stays.** The surge was not played again, so the gain there is not measured, and why its commits took 300 to 600 ms is still not known. K16 was only a delay: with the script overload/11 every attachment was answered.
