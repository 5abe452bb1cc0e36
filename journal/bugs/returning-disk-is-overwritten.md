# A returning disk is overwritten after the other two went on from less

Status: fixed

**Found by** a tester of replicas, with real processes, in two runs of two.

**How it showed.** One machine is dead, one is empty and one is behind. The operator runs `inbox resume --without` and `inbox resume --went-back`, and the two save more messages and are restarted.
When the dead machine returned, it became `current`, and the saved messages that only it had were overwritten.

In the simulation, 300 writes were enough. With one write and a cut of the log, the returning replica took a snapshot of changes, and its state then silently differed from its peers'.

**Cause.** A replica compared each entry with its own commits, but no snapshot. It took any entry for one that it had if the index was no later than its commit.

**Fix.** Terms leap when two go on without a third, so the log shows from which entry they did. Each replica keeps the latest 1,024 of those *leaps* when it cuts its log (`leaps.go`).
One test says whether a history strays from some leaps, and it is made wherever two histories meet: at a greeting, at a leader's probe and at a snapshot's first piece. No link outlasts the commit of a leap.

- A history strays if its commit does not fit a leap, or lies past the leap's place without having that leap. The second half does not depend on which side has the later term.
- The log's last entry counts too, unless it is empty or a later leader had already done without it.
- Replicas of which one strays from the other have no link, just like those of different stores. The stray one halts with `ErrStray`. If each strays from the other, the one halts that the third has disowned too.

**The first fix** compared only commits, and only with a leader's snapshot. It left two cases.

- That an entry was committed is synced only with the next entry. So a machine that crashed just after its last receipt took that write for one that nobody was told of, and let it be replaced.
- If both sides had leapt, the third could have the later term and be elected. Its peers then halted in its place.

**Options.**

| Option | Result |
| --- | --- |
| Compare leaps in every vote | Not built. The third's term would still depose the leader, and its log's end would become the others' floor, so nobody would ask for a vote. A refused link keeps both out, and the two now serve on while the third halts. |
| Sync the commit before the receipt | Not built. Every receipt would wait for a second sync. |
| Count the last entry after every leap | At first it counted only after evidence of a loss, since a leader whose power fails under load often has an entry that no follower has, and then needs a refill. [That lost a write](unsure-copy-is-replaced.md), so it now always counts. |
| Draw every leap | Tried, so that two sides' leaps differ. The survivors then have different terms, and `TestTheOperatorLetsTwoSurvivorsGoOn` waited for one more election. A short leap now depends on which replica is left out. |

**Wrong guesses.** We first counted an empty last entry too, so a survivor halted for its own uncommitted leap if the third won just then. And on real processes `status` called the sound leader `foreign`, since the halted replica had said so of it.

**Cost.** A returning leader halts for a last write that it may never have confirmed. A greeting has 26 more bytes, and each of Raft's messages 2.

**Tests.** All are in `leaps_test.go`. They try 0, 1, 2 and 300 later writes with cuts and refills, each mix of evidence on the two sides with three ways to return, and a return in mid-leap.
`TestAReturningDiskCatchesUpIfNothingWasGivenUp` and `TestAWriteThatALaterLeaderHadReplacedHaltsNobody` show who does not halt.
Three real processes on loopback went through a killed leader's last write, two holds with a restart and a reboot, and a pair's clean stops, once each. The returning replica halted and kept its text, and the other two served.
