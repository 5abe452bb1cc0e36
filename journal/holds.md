# A store is held on evidence

**Problem.** Five known issues had one cause: a store never judged its own age. So a restore or an old folder served at once, undid deletions, revived tokens and lost replies unseen, and a lost store began anew.
Each patch had repeated one kind of change from one kind of witness.

**Rule.** A shard that has evidence of being old is held, and only `inbox resume` ends that. The hold is in the shard's header, so it is synced and replicated like any row, and the transaction that finds the evidence already refuses.
A restore overwrites nothing, and a start makes no store.

| Evidence | Catches | Misses |
| --- | --- | --- |
| A row that `restore` and `import` write | Those commands | Other tools |
| The count of syncs in memory, written before each receipt | A disk's snapshot | A reboot |
| The same count in the user's settings, every 10 s | A snapshot of the inbox's folder, across a reboot | A snapshot of the whole machine |
| `ANCHOR`, which names its own inode and birth time | Copies, also on a new machine | Snapshots |
| A sealed mark that its stream lacks | Whatever a returning source relies on | Sources that stay away |
| A sealed horizon beyond the head | A service that has read a later page | An idle inbox |

[A later entry](whose-store.md) gives replicas the counts too, and keeps one store's evidence from another.

## Options that lost

**Hold whenever the proof in memory is missing.** That also catches snapshots of whole machines, but needs a person after every power cut and every move of a container.

**Seal the count of syncs into each mark,** and hold if that is ahead. This was the plan. A mark has 64 bits that sources store, and they cannot hold a count, a seal and enough chance to differ between two histories.
A busy store also outruns the count, so a source that returns an hour later shows nothing. A mark is now 24 random bits and a seal of 40, and the evidence is simply that the stream lacks it.
The seal covers the shard's era, which `resume --went-back` draws anew, so history that has been given up does not count. It also covers the season of 91 days, and only two are tried, so no mark of a forgotten stream counts.
The newest unknown mark of each hello is checked, and at most 20 others a second in each shard. So a flood of false marks hides no evidence, and one of 10,000 connections a second guesses a seal in about 20 months.

**Take any horizon that is beyond the head.** One from another inbox, or a reporter's false one, would hold a sound store. The seal is an earlier item of the same shard, which a client that keeps each shard's last item ignores.

**Compare the inode and the birth time.** FAT and some network file systems number their files anew at each mount, which would hold an inbox after a reboot. Linux now compares the birth time where it has one.

**Run a missing store as an empty, held one.** Its files would mix with a store that the operator copies back. So a lone inbox does not start, and `resume --empty` needs no running process.

**Note the deleted tokens as revoked.** The notes in the user's settings are shared by every folder of an inbox, so a trial of a backup would revoke the real inbox's tokens. The counts go by the folder's path for the same reason.

## Wrong guesses

- A sound store never lacks a mark that it has given. In fact it drops a stream's marks to tell its source of a damaged body. Seven tests of damage hung, since that held the inbox. Such a loss now begins a new era.
- The count in memory can follow a held store. Then the operator's work on an old disk outruns the latest one, which is held when it is put back.
- A machine can simply hold every shard once it sees one held. That could come just after another machine had resumed them. A hold now spreads under its ID, which a shard remembers once it has ended.
- Listing the old stores only reads. It opened the running store's `LOCK`, and closing any descriptor of a file ends the process's lock on it. The test of the manual's restore saw that.

## Cost

- A commit that changed no totals, such as an acknowledgement, writes one more small row. Each commit writes its counts to memory, which took 1.8 µs, and each mark takes one HMAC, which took 0.37 µs.
- After a return that nothing has noticed, a lost mark equals its successor once in 2^24, where that was 2^64. After any hold it is 2^64 again.
- Moving a store to another disk takes `resume --latest`. A restore takes two more commands.
- Two small files outside the folder show that an inbox has run there.
