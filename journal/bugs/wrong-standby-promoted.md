# The manual promoted the standby that was behind

Status: fixed

**Found by** the testers of PostgreSQL and of the operator's tools, both models (the scripts postgres/02 and operator/01).

**How it showed.** One standby alone confirmed some messages, and restarted after the primary was lost. The manual's rule chose the other, and its next step wiped the only copy.

**Cause.** After a restart, `pg_last_wal_receive_lsn()` is the start of a 16 MB log file, and not what the standby holds.

**Fix.** The manual asks for the greater of the received and the replayed position. The received one is null until a restarted standby has read all of its own log,
so the query gives no row until its answer is final, and nobody has to judge when replay rests. The server compares the answers, since they are hexadecimal.
The other standby is stopped before the promotion, which leaves a revived primary with no standby. Old data is set aside, and not deleted.

**Test.** `TestTheManualsStepsForPostgresLoseNothing` reads the commands from docs/database.md, and restarts both standbys.

**Cost.** None.
