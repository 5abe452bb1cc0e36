# A leaver hands its seat over

**Problem.** In [a move](moving-seats.md) the leaver stepped aside, and the two stayers were a pair until the newcomer had met both. [The loss of either](bugs/move-turns-a-loss-into-a-wait.md) in that time stopped the shard until an operator came.
A large inbox moves copies all the time, as it grows and as machines turn slow, so a zone's loss would often meet a move.

**Why a pair cannot do.** Its survivor may have gone back with its memory, and nobody else knows what the two confirmed. So some third must know of every commit, at every moment of the move.

## The rules

The leaver now stays in until the roster changes, and the newcomer takes over its lease. That is a *succession*. The code is in `succession.go` and `will.go`.

| Rule | Without it, by the model |
| --- | --- |
| S1. The leader first commits a *warning*, which names the newcomer. It proposes the move once the other stayer has that. | A write is left on only one stayer's disk. |
| It proposes nothing else in that term. To give up, it stands anew. | A leader that goes back leaves a rival of the move, and one version gets two rosters. |
| S2. A replica whose log ends in either entry comes in only on the newcomer's *word* that it knows of no later roster. The others let the longest such log come in first. | A stayer that missed the roster serves beside old disks of the other two. |
| It also needs that word to pair with the leaver. | The other stayer keeps a lease from the newcomer, and a term has two leaders. |
| S3. A stayer that has the move, and is paired with the leaver, asks that to retire. | The other stayer's death just after the proposal stops the shard. |
| The leaver refuses if it knows of a later entry or term. Such a pair elects nobody. | Commits are lost, or a term is known only to a machine that leaves. |
| S4. Stayers stay in as they take the roster. The leaver's *will* gives the newcomer its last known entry, its term and the rest of its lease. | A death stops the shard. |
| Only a newcomer's first process takes a will, within 2 s, and beside a stayer that has stayed in and lacks nothing. | Commits are lost. |

A machine gives its word without a replica, so nothing has to start before the move, though it [opens the folder first](bugs/slow-newcomer-misses-its-will.md). It is sure only once its process has run for a lease.
A dead leaver's seat still moves by a pair. So does any seat while one of the four machines runs an earlier release, which shows in its reports, or in 0.75 s without a word. Such a release reads a warning as a move that changes nothing.

## Options

| Option | Result |
| --- | --- |
| Start the newcomer sooner | It shortens the time, and leaves it. |
| The leaver alone decides, and passes its lease on | It may go back and hold the seat again, beside one stayer, while the newcomer has the other. |
| Always go forward, or always back | One stayer must commit itself first, and the other may die before it learns of that. Only the newcomer can say which has happened. |
| Send the leaver the move, so that it and one stayer can commit it | That entry is then on one disk of the new roster. Not built. |
| Fill the newcomer first, as a fourth replica | It would also spare the wait for a copy after a loss. Every rule assumes two peers, so it was not built. |
| **A warning, the newcomer's word and a will** | Chosen. |

## The searches

Each starts as the warning is appended, which does not count among the entries. All held, as did the three smaller [searches of moves](moving-seats.md#the-model). The two largest of those were not run again.

| Faults | Terms, entries, moves | Left out | States |
| --- | --- | --- | --- |
| Old and empty disks | 2, 2, 1 | Late answers | 417,541,862, in a superset whose pairs needed no word |
| Going back with memory | 2, 2, 1 | Late answers | 68,106,026 |
| Disks | 1, 2, 1 | | 6,577,069 |
| Memory | 1, 2, 1 | | 1,284,848 |
| Only restarts and cuts, from an empty log | 2, 3, 2 | Late answers | 5,728,430 |

A further check kills each seat's machines in every state of an undisturbed succession, and demands a commit. Fifteen new mutants fail. The operator's word was not searched together with successions.

The searches refuted five drafts. They added the term in S1, the order in S2, both limits of S3, and that the stayer has stayed in.
One wrong guess came from the model itself. The word seemed needless for a pair, since the model ended the third's lease although the newcomer renewed it.

They also found [an older fault](bugs/third-takes-a-rival-below-its-floor.md), which needs three entries in one term.

## What it gains and costs

In the simulation each of the four machines, and the leaver with the newcomer, is lost at each step of a move. Writes resume within 3 s, with no operator. A newcomer must first be filled, which takes longer for a large shard.

On real processes, with 8 shards and 300 messages a second, a fourth machine joined, and one of the first three was killed as the first new replica's folder appeared.
With 67f89e29 a shard stopped for good in both runs. Now no receipt took over 2.4 s in four runs. Without a kill, the six moves' slowest receipt took 0.25 s, and had taken 0.31 s. With one machine of 67f89e29, as a founder or as the newcomer, it took 0.21 s. Those are single runs.

- A move has one more entry. Writes also wait for the newcomer to start, where the pair used to go on.
- A newcomer that dies in a move costs the 2 s of any death, where it had cost nothing.
- If the newcomer dies between the warning and the roster, and a second machine fails or restarts just then, the shard waits until the newcomer's machine runs again. An empty folder will do.
- If the lead changes between the move's proposal and its commit, and a stayer dies during that election, the shard waits for it. No leader hands over then, so that takes two faults.
- After S3, the leaver's old disk counts as the shard's one bad disk until the newcomer has learnt of the roster.
