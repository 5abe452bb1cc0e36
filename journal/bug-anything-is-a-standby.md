# A backup or an archiver counted as the standby

Status: fixed

**Found by** the tester of PostgreSQL and the one who tried public bug reports, both models (the scripts postgres/09 and reports/05).

**How it showed.** With no standby up, a message got its receipt because `pg_basebackup` or `pg_receivewal` confirmed it. A promotion then lost it.

**Cause.** The manual set `synchronous_standby_names` to `ANY 1 (*)`, and the inbox's own check accepted any client of the log.

**Fix.** The manual names the standbys. Servers that still have a `*` are made safe by the inbox: after each commit it checks that the slot of a client with a standby's name
has passed the commit. Any role may read that. A standby without a slot shows no position to such a role, so it counts only while no other kind of client is connected.
A role with `pg_read_all_stats` sees each client's positions, and needs neither names nor slots.

**Test.** `TestAnArchiverIsNoStandby`, and `TestTheManualsStepsForPostgresLoseNothing` for the manual's setting.

**Cost.** With a `*`, each commit reads the server's list of sessions, and sometimes takes another round trip. Without that role, standbys with names of their own must be listed.
A server with a `*`, no slots and no such role, which the manual never described, acknowledges nothing during a backup. There, a client that comes and goes within one commit's wait,
while the standby is connected but stalled, is still not noticed.

**Not done.** Refusing `*` would have stopped every inbox that was set up by the manual. `ANY 1 (walreceiver)` would count a further copy, which the steps for a promotion do not ask.
