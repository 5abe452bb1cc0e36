# A machine that had run a trial held the inbox that it joined

Status: fixed

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** A backup was restored on a spare machine and resumed under an address of its own, and its folder was deleted. The machine later joined the inbox in the same folder. Every shard was then held as gone back, and only `--went-back` ended that.

**Cause.** The trial's `resume` made its [count of syncs](../whose-store.md) leap. The count stayed in the user's settings and in memory, and the empty machine told it to its new peers.

**Fix.** The user's settings also have the address under which the folder last ran. A machine without a replica drops its counts if the address has changed. One that has served under the inbox's own address was a second inbox, and still holds the first.

**Cost.** One more small file. An empty machine's counts are no evidence just after the inbox's address has moved. A trial under an earlier release has noted no address, so delete its files in `~/.config/lanternpost-inbox`, and reboot, before that machine joins.

**Test.** `TestAMachineThatHasRunATrialHoldsNoInboxThatItJoins`
