# A backup or an archiver counted as the standby

Status: partly fixed

**Found by** the tester of PostgreSQL and the one who tried public bug reports, both models (the scripts postgres/09 and reports/05).

**How it showed.** With no standby up, a message got its receipt because `pg_basebackup` or `pg_receivewal` confirmed it. A promotion then lost it.

**Cause.** The manual set `synchronous_standby_names` to `ANY 1 (*)`, and the inbox's own check accepted any client of the log.

**Fix.** The manual names the standbys. Servers that still have a `*` are made safe by the inbox: after each commit it checks that the slot of a client with a standby's name
has passed the commit. Any role may read that. A standby without a slot shows no position to such a role, so it counts only while no other kind of client is connected.
A role with `pg_read_all_stats` sees each client's positions, and needs neither names nor slots.

**Found in the fix** by its tester, a model.

- On servers that were set up by the earlier manual, a promotion by the new one stopped all receipts: the copied standby now had a name of its own, which a `*` did not let the inbox trust.
  The manual's names, `db` and a number, now count.
- With a standby that has no slot, a client could end a commit's wait and leave before the inbox looked. The inbox now waits a second time there, and looks before and after.

**Test.** `TestAnArchiverIsNoStandby`, `TestAnArchiverThatHasLeftIsNoStandby`, and `TestTheManualsStepsForPostgresLoseNothing` for the manual's setting.

**Cost.** With a `*`, each commit reads the server's list of sessions, and sometimes takes another round trip. Without that role, standbys with names of their own must be listed.
A server with a `*`, no slots and no such role, which the manual never described, acknowledges nothing during a backup. There, each commit waits twice.

**Left.** On such a server, while the standby is connected but stalled, two clients in turn can still confirm a commit, if each leaves in the instant between the end of a wait and the inbox's look.
`TestKnownBugAnythingIsAStandby` shows it by pausing the server's session. The primary shows such a role nothing else that tells them from a standby, and the URL need not list the standby.
Refusing these servers would mend it, and would stop inboxes that the first two releases' manuals allowed.

**Not done.** Refusing `*` would have stopped every inbox that was set up by the manual. `ANY 1 (walreceiver)` would count a further copy, which the steps for a promotion do not ask.
