# PostgreSQL goes, and `inbox import` reads what it held

**Problem.** Two known wrong answers, [old-primary-is-served](bugs/old-primary-is-served.md) and [damage-keeps-the-old-key](bugs/damage-keeps-the-old-key.md), survived three rounds of patches.
Each patch guessed at a server's history from outside it. Every other rule of the store also needed a case for a database that several processes share.

| Option | Messages a second | Cost |
| --- | --- | --- |
| Keep PostgreSQL, and patch on | 10,000, or [25,000 on several](several-databases.md) | 3,400 lines of driver, 4,000 of tests and 3,600 words of manual. Both bugs stay. |
| Only replicas (chosen) | [100,000](replicas-on-machines.md) | No store seals its rows, so all need encrypted disks. A process can no longer be added to a running inbox. |

Commit 81d37841 has the last code that served from PostgreSQL.

**What went with it.** A shard had eight lanes, an onlooker and twelve seats, ran a group again until it had read all its keys, and sent news through the database. It now has one lane and one row of totals.
`import` adds the old tallies up. A store no longer opens with some shards down, and has no server's clock.

**What the tests had hidden.** The tests' database in memory had called itself shared, so most of the store's tests had never run in the mode that a lone inbox uses. Seven failed there.
Three need a leader's queued reads or leases, and now ask for those. Three tested only a shared database. One wanted the header's clock to be rewritten in each sweep, which a lone store does once a step.

## The reader

It has read-only sessions, and knows no format but the seal. The rows of formats 1 to 6 are copied as they are, and the embedded store's upgrade does the rest. So `inbox seal` is not needed.

A start used to wait for standbys and folders only when it could not rule an old disk out. An import happens once, so it always asks:

- Every host of the URL must answer, or be named with `--gone`. No standby may have more log, a later transaction or a stamp that the primary lacks.
- Every process on the roll needs `--folder` or `--gone`. A folder's settings do not say which process it served, since the address could be a flag. Its file of last commits does not either, since a copied folder has the original's slots.
- The newest commit that any folder has noted must be there, whichever cluster it was made on. A start took any loaded dump for a restore on purpose. Here that would import a stale dump in silence, so it needs `--went-back`.

**What it cannot see.** The first four releases noted no commits, and the fifth kept no roll. So an imported store is always held, and its operator says whether it is the latest.

**Damage.** A piece that opens on no host is left out with a warning, and then reads as damaged, as it did before. Any other row that does not open may mean a wrong key, so it stops the import.
