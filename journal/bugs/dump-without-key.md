# A dump that met the daily change of key could not be read

Status: fixed

**Found by** the testers of PostgreSQL and of the operator's tools, both models (the scripts postgres/03 and operator/02).

**How it showed.** `pg_dump` and `pg_restore` succeeded, and the table of keys was empty.

**Cause.** The renewal ended with `truncate`, after which an older snapshot sees no rows. `pg_dump` takes its snapshot before its locks.

**Fix.** The old key is deleted, and the table is rewritten with `vacuum full`, which keeps a row while any snapshot may need it. A comment on the table marks the erasing as unfinished,
and the rewrite is repeated each minute until its count of rows shows that the deleted one has gone. A read outside a transaction that loses its key between two statements is tried again.

**Test.** `TestABackupThatMeetsARenewalHasItsKey`, which also checks that the old key then leaves the files.

**Cost.** The old key stays for as long as any transaction that began before the renewal's end, and up to a minute more. The inbox's role must own the table, as it does if it made it.
