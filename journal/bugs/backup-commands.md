# The manual's backup read a stale standby, and other commands failed

Status: fixed

**Found by** the testers of PostgreSQL and of the operator's tools, both models (the scripts postgres/14 and operator/10).

**How it showed.** After a failover, `pg_dump` silently read a standby that was behind, and `pg_restore` failed on it. With `standby=none`, `pg_dump` failed and emptied the last backup.
A standby could not be copied anew, because its slot existed.

**Cause.** The manual gave the inbox's URL to tools that take the first host and know no `standby`. No test ran the page.

**Fix.** The commands ask for the primary, take `standby=none` out, and replace the last backup only with a whole one. Copying a standby anew has its own steps.

**Test.** `TestTheManualsStepsForPostgresLoseNothing` and `TestTheManualsBackupOfAServerWithoutAStandby` run the commands as the page gives them.
The two scripts hold the old commands, so they need the new ones put in.

**Found in the fix** by its tester, a model: the tools also refuse `pool_max_conns`, which the page had begun to mention. The commands now take that out too, and the second test's URL has it.

**Cost.** Operators have to change their backup jobs.
