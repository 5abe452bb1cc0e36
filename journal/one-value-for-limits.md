# Settings that decide what is kept are one value for the whole inbox

**Problem.** Each leader applied its own machine's `retention`. A tester took the setting out on one of three machines, whose `status` then said "until deleted" while the other two deleted unread tips. `time_step`, `quota` and `capacity` were of the same kind.

**Options.**

| Option | Why not |
| --- | --- |
| Machines with different settings do not connect. | A change would need every machine stopped, and an edit followed by two crashes would stop the inbox. |
| The value is in each shard, and changes once all machines agree. | A longer retention would not protect anything until the last machine had restarted. It also needs a row and a transaction in each shard. |
| The largest value among the machines that are connected. | The death of one machine would delete what `status` had said was kept. |
| **The largest that any machine has, or last had.** | Chosen. |

Each machine sends its four values as it connects, before any other message, and notes the others' in `store/limits.json`. For all four, more keeps or accepts more. So a change towards keeping takes effect with the first restart, and one towards deleting with the last.

The machines also [pass on each other's values](bugs/newcomer-deletes-early.md).

**Cost.** A dead machine's larger value stays in force until it is replaced. `reserve`, `memory` and `connections` describe one machine, and stay its own.

**Test.** `TestEveryShardKeepsToTheLargestLimitsOfAnyMachine`.
