# Marks and consumers outlast a restore

These rules need no knowledge that a store was restored. [Holds](holds.md) have since overturned the rule that a store never judges that.

## The problem

At dadca897 the README listed 17 ways to lose data or get a wrong answer, and 13 of them needed a restore. Each round of testing had found more,
and each had been patched. The patches came to about 2,500 lines in 21 files, and to five side files beside the store.

| Patch | What it guessed, and from what | What then broke it |
| --- | --- | --- |
| Terms of cursors | That a cursor was from a lost copy, by a gap that the clock made at each start | A slow clock, and several databases with one order |
| `Bookmark` | What a reader had had, by the stretches of cursors that it had read | A service with a bare cursor, a dump with a hole, and over 256 stretches |
| `cursors.json`, and renumbering | That every database had gone back, by a file that had not | The folder went back too |
| The stamp of that file | That the file itself was no copy, by its inode | A kill between the file's write and the stamp's |
| The record of unread messages, and offers | That a deleted message had come back behind a reader | A second reader, a second process, and a stream's own pages |
| `cursors.json.replies` | Which replies had been lost, withdrawn, fetched or kept, by a hash table of 4 MiB | The folder went back, a process was down, or a bucket overflowed |
| [Series and fingerprints](restores-by-series.md) | Which replies and files a source had had, by the last 32 and 96 | A longer history, and a file that was sent again under its key |

## Why they could not converge

A restored store is, bit for bit, a store that was once right. So no function of the store can tell the two apart, and every patch had to look at something else:
a clock, a file, or another database. Each of those can go back too, or can be behind in a process that was down. A patch therefore only moved the fault to the case in which its witness also failed,
and the next patch added a witness for the witness. The stamp was the third layer.

A cursor has a second fault that no witness mends. A reader that passed a deleted message shows the same cursor as one that had it.

## The options

| Option | Result |
| --- | --- |
| Go on patching | A model of dadca897's rules, without the folder, fails in each of seven searches, after 4 to 7 steps. |
| Have the operator say that there was a restore | It was not built. A snapshot of a machine can go back with nobody at hand, and a forgotten command would hide a loss. |
| **Keep each party's knowledge where it goes back together with what it is about** | The model held in 24 searches, of 74 million states in all and up to 29 steps deep. Each of 13 mutants of the rules fails. |

The chosen rules have two halves.

- A source has what the store may lose, so it brings the evidence. The store makes a random *mark* with each change, and the source shows its last ones. A store that lacks one is another copy, whichever way it went.
- A reader must go back with the store, so its acknowledgements are rows in the same shard. A restore undoes both together, and a message comes again under its `id`.

[Storing marks](storing-marks.md), [consumers](consumers.md), [naming replies](naming-replies.md), [stored times](stored-times.md), [unsealed stores](unsealed-stores.md) and [exporting a state](exporting-a-state.md) have the parts, with their costs.

## Wrong guesses

The model found these before any code was written.

- That one mark is enough. Uploads run beside the stream's own connection, so a state needs a set, in which a newer mark replaces only those that its transaction checked.
- That a source need only warn of repeated replies if the store lacks a recent one. A reply can be posted again after the recent list has turned over, which takes five steps.
- That a late *lost* can be applied. The state may have moved since its hello.
- That a consumer's run may span any empty place. Another lane may yet fill it, and what was settled before a restore is not settled after it.

Building the rules found these.

- That a reply's fingerprint can be the start of its ID. An old reply's tag starts with its series, so a whole run would have been dropped as repeats. It is the end.
- That a reply which a source has had can always be dropped when it comes again. A file whose download was lost must be offered anew, so it leaves the recent list. The changed model held in the eight searches that were run again.
- That `taken` always reaches `replay`. The last replies may all be taken, so the inbox ends a replay with a withdrawn frame, which the source drops.
- That a loss may forget which replies are yet to be kept. The model stores a reply and the state in one step, but an application can resume from a state in memory, and the repeats then counted as taken.
- That a file which is given up need only leave its own stream's list. The application may have taken the state before the download failed, so a resumed stream asks the one that it replaces.
- That a reply always leaves the recent list before its download. That holds in one stream, but a stored state that took in only the last of many downloads kept replies without theirs, so a restore left saved files untaken. A test with 1,200 files met it once in 27 runs, and the first guess, a lost confirmation, was wrong. A merge now drops the replies that the other list has dropped, and keeps a download after its reply.

## What testers found

Tests from outside found these once the rules were built. The first five went into the model, which finds each fault in 6 to 9 steps.
With the new rules it held in the searches that were run again, of up to 23 million states. The sixth is in the model too, but no check there measures exactness.

| Wrong guess | New rule |
| --- | --- |
| A replay may leave out every taken reply. A later copy of the state may have taken it. | It leaves out only what this state had reached. |
| A state's own count of replies says how far that is. After a restore, another copy gives those numbers other meanings. | The stream notes how many losses its reader had passed, and a state with fewer skips nothing. |
| `ErrRemoved` is final. A restore brings the file back. | Any file that is gone leaves the recent list, and a download that an offer has overtaken tries again. |
| A download that meets a restore can leave the telling to its stream. The store may go forward first. | The state gains a mark that no store knows. |
| The list and the base cover all that a state's number does. A fork leaps over messages. | A leap moves the base to the present marks. |
| A loss need replace only the base. The groups' lost marks became the base later, and made a small loss unsure. | It replaces theirs too. |

These lie outside the model.

- Acknowledgements for a shard that was not being read had a budget of four scans. Past that each made a run, until the row was full. They now walk as far as a page can reach.
- New places followed a backup's head, which can be below the cursor that a service skips to. An upgraded store now counts from 2^52, and a new one ignores such a cursor.
- An old stream's first mark was random, so the backup from just after the upgrade lacked it. It is now derived from a value that the upgrade draws.
  The old state's last message and file could have stayed its base, but a file that is sent again would then hide a lost one. So a source is still warned needlessly if a restore takes a reply that was posted before its first connection.
- An earlier release's source shows only its last reply, and a keyed `id` no longer vouched for those before it, so a restore could make an unseen reply taken. Half of the `id` that it is sent is now a short mark.
- What a store had forgotten was called lost. It is now unsure, unless a mark shows that there was a restore.

The first two rules still let an old copy skip a reply, since counts cannot name a branch. [Copies of a state](copies-of-a-state.md) has the rule that replaced them.

`Waiting` first counted too few during a replay, since only the source knows its list and it sees half a window ahead. It now gets the IDs of the rest on a second connection, and only when that many wait.

## What no rule can mend

These are among the [known issues](../README.md#known-issues), whose files say how far each reason holds.

| Bug | Why |
| --- | --- |
| A restore loses the replies that were posted since. | The backup equals a store that never had them. Posting them again is safe. |
| A service can be given a message twice. | Its action and its acknowledgement are two commits. |
| A killed `send` can deliver twice. | No process can erase its record and exit in one step. |
| A message from before format 6 can change its `id`. | A backup from before the upgrade has no trace of the `id`. |
| A quorum that is cut off unlists relays. | Dead relays and a cut sound the same. |

## The price

Every service that read by cursor has to change, which the changelog describes. A small message writes 4.38 rows where it wrote 4.25.
A reader that deletes nothing is about half as fast, since a page now costs a commit.

Forwarding costs the same, and waits less. One embedded inbox and 2,000 users of `bench/inbox` ran three times on each commit, alternately, on 32 idle cores, with 5 s at each rate.

| | dadca897 | e9d9ab97 |
| --- | --- | --- |
| Receipts' p99 at 2,000 a second, ms | 30, 22, 21 | 21, 21, 21 |
| At 6,000 | 440, 447, 295 | 150, 101, 68 |
| Carried when 20,000 are offered | 7,918, 7,823, 9,125 | 7,949, 8,686, 7,720 |
| The inbox's CPU for all 140,000, s | 54, 53, 49 | 54, 52, 55 |
| The CPU of the inbox, the users and the service together, s | 101, 101, 94 | 111, 105, 112 |

We had expected the inbox's CPU to fall by the 12% that `cursors.json.replies` took. It did not, and we have not profiled why.
