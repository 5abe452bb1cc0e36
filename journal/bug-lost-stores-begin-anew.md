# An inbox that had lost its whole store began a new one

Status: partly fixed

**Found by** the model that mended [a lost shard](bug-lost-shard-starts-empty.md). The inbox served with nothing, and at most logged a warning.

**Cause.** Nothing outside the store said that there had been one.

**Fix.** A lone inbox leaves `store.used` in its folder once it has run, and then refuses a missing store as it does a missing shard. No promise rests on that file, since without it the sources are still told.

**What stays.** Peers that never grew begin anew once all have lost their stores, and so does an inbox whose PostgreSQL databases are all empty. Removing them all is how operators begin such an inbox again after a trial, and nothing tells that from a loss.
A refusal would need a new step for them. For PostgreSQL we wrote it and took it back, since the fault runs empty a database and expect the inbox to go on.

**Test.** `TestFolder`. `TestKnownBugLostStoresBeginAnew` shows what stays.

**Cost.** To begin a lone store anew takes one more step.
