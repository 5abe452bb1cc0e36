# A held old copy overwrites the latest disks that start beside it

Status: open

**Found by** a model that tested the replicas' newest fixes. The seventh release has it too.

**How it shows.** Three machines start on old copies, and are rightly held. The operator restarts them or repeats a few withdrawals, and then puts the latest stores back one machine at a time.
Each is refilled from the held copy within seconds, so no disk keeps the later messages and replies. With all machines stopped first, as the manual says, nothing is lost. `status` now says that too.

**Cause,** by reading. The copy has the same identity, and a hold makes no leap of terms. A replica halts only while its commits lie beyond its peers' logs, and a few entries take the copy past them.

**A fix to try.** A group that holds itself could leap from its log's end, as `resume --without` does. That needs a search of the model, and has not been tried.

**Test.** `TestKnownBugAHeldCopyOverwritesTheLatest`.
