# An inbox that had lost its whole store began a new one

Status: partly fixed

**Found by** the model that mended [a lost shard](bug-lost-shard-starts-empty.md). The inbox served with nothing, and at most logged a warning.

**Cause.** Nothing outside the store said that there had been one.

**Fix.** A lone inbox leaves `store.used` in its folder once it has run, and then refuses a missing store as it does a missing shard. No promise rests on that file, since without it the sources are still told.

A folder that has `database.count` begins no store in an empty PostgreSQL database, at a start or later. Earlier releases wrote that file too. A first such refusal was taken back because the fault runs empty a database, and those now delete the file.

Peers leave `store.used` too, once their shards have had leaders. A shard begins empty only if all three of its machines are at their first start, which one is not if it has that file beside an empty `store/`. So disks that were lost or did not mount begin nothing, even if only one machine remembers.
The tester of that fix, a model, found two new inboxes that it kept from beginning. One had more than three machines, and its folder was copied in mid-start. There the file now speaks only for its own machine until that restarts. In the other, the earlier release had left the first start unfinished, which its logs show.

**What stays.** Peers that never grew begin anew if the folder `store/` itself is gone from all three machines of a shard. That is how released versions begin again after a trial, and refusing it would end that way. To refuse it, take out `forgetRemovedStore`.

**The argument, checked** by a model that did not write it. It does not hold. The manual of cc7f4c5d does not offer that way to begin again, and lone and PostgreSQL stores took one more step for the same reason. Taking out `forgetRemovedStore` is a fix left to try.

**Test.** `TestFolder`, those in `inbox/first_start_test.go`, `TestOneMachineThatKnowsOfAStoreKeepsTheOthersFromBeginningAnew` and `TestAnInboxWhoseOnlyDatabaseIsEmptiedWaitsForARestore`. `TestKnownBugLostStoresBeginAnew` shows what stays.

**Cost.** To begin a lone store anew, or one whose folder stays, takes one more step.
