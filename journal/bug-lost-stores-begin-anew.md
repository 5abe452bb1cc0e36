# An inbox that had lost its whole store began a new one

Status: partly fixed

**Found by** the model that mended [a lost shard](bug-lost-shard-starts-empty.md). The inbox served with nothing, and at most logged a warning.

**Cause.** Nothing outside the store said that there had been one.

**Fix.** A lone inbox leaves `store.used` in its folder once it has run, and then refuses a missing store as it does a missing shard. No promise rests on that file, since without it the sources are still told.

A folder that has `database.count` begins no store in an empty PostgreSQL database, at a start or later. Earlier releases wrote that file too. A first such refusal was taken back because the fault runs empty a database, and those now delete the file.

**What stays.** Peers that never grew begin anew once all have lost their stores.

**Test.** `TestFolder` and `TestAnInboxWhoseOnlyDatabaseIsEmptiedWaitsForARestore`. `TestKnownBugLostStoresBeginAnew` shows what stays.

**Cost.** To begin a lone store anew takes one more step.
