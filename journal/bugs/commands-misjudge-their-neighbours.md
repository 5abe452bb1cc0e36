# Three small wrong answers of `send` and `replies`

Status: fixed

**Found by** the model that tried the fixes of the commands, from reading. Each was shown by its test, and not on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A loss of replies alone advised "send it again". | Every loss had one advice. | It says that nothing sent is gone. | `TestASourceAcrossARestore` |
| After a reply that was only named as seen before, an interrupted send delivered twice. | The round ended before the reply was looked up. | Only a new reply ends it. | `TestASourceAcrossARestore` |
| A command behind another's long text or download gave up after `--timeout`. | It could not see the other's progress. | The holder of a turn changes the time of the lock's file as it moves, to dates in 1990 that tell nothing. | `TestACommandWaitsForAnothersTurnWhileThatMoves` |
