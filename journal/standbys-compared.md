# A primary is used only once every standby has been compared with it

**The problem.** A tester, a model, put a primary back on a snapshot. The inbox used it at once, so what was saved since was gone, although both standbys had it. New messages got "Saved", and a promotion lost those too.
A standby asks for the log from the start of its segment, so PostgreSQL lets it follow a primary that is behind it. It reports its old, higher place, which ends every commit's wait.

## Options

| Option | Outcome |
| --- | --- |
| Compare places in the log | Not enough. With `archive_timeout`, or after a `pg_basebackup`, an idle primary's log soon passes the standbys'. Transaction IDs stand still while nothing writes, so both are compared. |
| Compare with the standbys that answer, and refuse in memory | The first fix. It left the four cases below. We had thought that waiting for all standbys must stop a healthy cluster with one down, but that is so only just after a start. |
| Wait for all, and note the verdict in each folder | Not built. A new or stopped process would wait for a standby that the others had compared, and the operator would have to visit each machine. |
| Wait for all, and note the verdict in the database | Chosen. The verdict names the primary's start, so an old disk's is void. |
| Count a standby as gone until it returns | Not built. A disk from before its return would excuse the very standby that knows better. So the word holds for one run. |

## The rules

- A standby agrees if it is not ahead, and is seen to replay the primary's log. Not being ahead proves nothing alone, since the primary may have overtaken it. One that is paused or delayed on purpose cannot show more. It lets the primary be used, but [confirms nothing](bugs/slotless-standby-confirms.md).
- The verdict names the primary's host, and reaches the standbys. So one that has just been promoted knows which host to excuse, and the manual's steps need no command. Excusing any one absent host could have excused the standby with the last commits.
- A primary shows no addresses to a plain role, so the URL is checked by counting names, slots and connections.
- The folder notes the last confirmed commit before its receipt, and a refusal at once. A refusal alone is too little: the standbys may overwrite their log and restart before any process has looked.
- Each write leaves a stamp: its transaction ID, in a row for its run and session. The note names a stamp, and nothing advances a run's stamps once it has ended. A table that was loaded after the note is a restore on purpose.
  One row for all sessions would make the lanes wait for each other. A sequence jumps ahead in a crash, and does not tell runs apart.
- A refusal also goes into the database, and ends every session that serves. Reading it in each commit would have left reads going on.
- `accept-restore` writes a growing number in the database. It voids what any folder knew under a smaller one, also that of a process which is stopped meanwhile.

| Case that an earlier fix left | Test |
| --- | --- |
| The standby with the later commits is down, and another follows | `TestAnOldDiskWaitsForTheOneStandbyThatKnowsBetter` |
| It returns once the primary has overtaken it | `TestAGoneStandbyThatReturnsTooLateToBeAheadConfirmsNothing` |
| The standbys and the inbox restart after a refusal | `TestAnOldDiskStaysRefusedOnceEverythingHasRestarted` |
| The URL leaves out a standby | `TestAURLThatLeavesOutAStandbyIsRefused` |
| Another history overtakes the note | `TestNoOtherHistoryOvertakesAFoldersNote` |
| A folder that was off serves what another has refused | `TestARefusalHoldsForEveryFolder` |
| A new process reads while no standby answers | `TestNothingIsReadAfterAStartWhileNoStandbyAnswers` |

## What failed

- The note was first a timeline and a transaction ID. One `vacuumdb`, or 25 s of another idle process, took an old disk past it. Stamps replaced both.
- The refusal's advice took for granted that the standbys hold what is missing. After a promotion, only the former primary may.
- We expected an overtaken standby to stay connected. It takes the log, confirms it, and hangs up at the first record that it cannot read. In two tries of three it had ended a commit's wait by then, and the list of clients no longer showed it.
  So the places of idle slots are now part of that list. Without a slot such a visit leaves no trace, so each commit must then be seen on another standby.
- A former primary that was copied anew, and hung before it was seen to replay, stopped all receipts in the manual's test. A standby that holds the present verdict now needs no other proof.
- The manual once chose the standby to dump by its place in the log, and so dumped one that had been copied from the old disk. It compares transaction IDs, and `TestTheManualChoosesTheStandbyWithWhatAnOldDiskLacks` runs its query.
- When PostgreSQL came back within a second, a writer replaced its own connection, but watched its commit through a broken one from the pool. It now empties the pool too.

## Cost and limit

A primary that restarts while a standby is down serves nothing until that returns or the operator acts. Each commit reads the list of slots and its run's stamps, and each write updates one more row, in the same round trip. Each run leaves one row for good. A process's start, and each standby that connects, costs a connection to every other host.
If one is silent, that takes half a second, or five for a run's first comparison.

PostgreSQL cannot keep standbys from overwriting their log, so the manual recovers by a dump. If every standby with the later commits has been named as gone, been put back too, or overwritten its log, only a folder's note shows an old disk.
So the inbox then [waits for the processes that the disk lists](bugs/old-primary-is-served.md).
