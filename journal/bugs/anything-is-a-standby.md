# A backup or an archiver counted as the standby

Status: fixed

**Found by** the tester of PostgreSQL and the one who tried public bug reports, both models (the scripts postgres/09 and reports/05).

**How it showed.** With no standby up, a message got its receipt because `pg_basebackup` or `pg_receivewal` confirmed it. A promotion then lost it.

**Cause.** The manual set `synchronous_standby_names` to `ANY 1 (*)`, and the inbox's own check accepted any client of the log.

**Fix.** The manual names the standbys. Servers that still have a `*` are made safe by the inbox: after each commit it checks that the slot of a client with a standby's name
has passed the commit. Any role may read that. A standby without a slot shows no position to such a role, so it does not count.
A role with `pg_read_all_stats` sees each client's positions, and needs neither names nor slots.

**Found in the fix** by its tester, a model.

- On servers that were set up by the earlier manual, a promotion by the new one stopped all receipts: the copied standby now had a name of its own, which a `*` did not let the inbox trust.
  The manual's names, `db` and a number, now count.
- At first a standby without a slot counted while no other kind of client was connected. But a client could end a commit's wait and leave before the inbox looked.
  A second wait, with a look before and after, only made that take two such clients. The special case is now gone.

**What else was weighed.** The primary shows such a role no count of the clients that have come and gone. Asking the standby itself needs it in the URL, and proof that it follows this primary's timeline, and would still end in a refusal for the rest.

**Test.** `TestAnArchiverIsNoStandby`, `TestAnArchiverThatHasLeftIsNoStandby`, `TestTwoArchiversInTurnAreNoStandby`, `TestAStandbyThatShowsNoPositionCountsOnceItIsNamed`, and `TestTheManualsStepsForPostgresLoseNothing` for the manual's setting.

**Cost.** With a `*`, each commit reads the server's list of sessions, and sometimes takes another round trip. Without that role, standbys with names of their own or without slots must be listed, or nothing is acknowledged.
The manual of fde07fa gives each standby a slot. Those of the first two releases did not say, so the changelog has the step.

**Not done.** Refusing `*` would have stopped every inbox that was set up by the manual. `ANY 1 (walreceiver)` would count a further copy, which the steps for a promotion do not ask.

**A test changed.** `TestNoCommitCountsBeforeTheServerHeedsItsStandby` used just such a server, and failed on main for half an hour, since only the PostgreSQL package had been run before the merge.
It now names its standby, as a refusal for the `*` would hide what it looks for. It still fails without the rule that it guards.
