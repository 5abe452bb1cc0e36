# A skip to a place from before a restore passes newer messages

Status: fixed

**Found by** the model that listed the promises, in the comment of `Inbox.Skip`.

**How it shows.** A service notes a place, and the inbox goes back to an older backup. A new message then gets that place or a lower one. If the service now skips a consumer to the noted place, it is never given that message. The message stays in the store, and a consumer of a new name gets it.

**Cause.** A place is only a count, which goes back with the store. An `as_of` helps only if it was read before the restore.

**Fix.** A store that is known to be restored goes on from the place 2^52 plus the time in microseconds, which no other copy has reached. `inbox restore` leaves a row that asks for this, and the first start reads the clock, since replicas must be restored to equal bytes.
On PostgreSQL that row holds the ID of the transaction that loaded the table, so a dump that is loaded again differs from it. The other shards follow one that has leapt, or a skip to one of its places would pass all their later messages.

**The same mistake elsewhere,** found by the tester of the clients' record, a model. A stream's `as_of` held the shard's last place, but only the stream's own mark. An idle stream keeps its mark across a restore, so its deletion took a newer tip. The `as_of` now holds the stream's own last place, which is right after any kind of restore.
One whose mark is too old to check is now outdated (`TestAnAsOfThatIsTooOldToCheckIsOutdated`).

**Found by the tester of the fix,** a model. Servers that are set up alike load a dump under the same ID, so the row now names the cluster too (`TestTwoNewServersHoldDifferentCopies`). Servers that are cloned from one image can still agree on both.

**Cost.** After a restore, places have 16 digits, and show when the inbox then started.

**What stayed.** Copied files, a snapshot, a store that begins anew and an earlier release's dump have the same bytes, and are shown the same number, as when a service skips past the new message on purpose. A model that did not write that argument has checked it.
A leap at every start would cover them, but would [date messages](../stored-times.md) in every inbox, and no promise may rest on a store's guess that it was restored. A second restore also reuses places if the clock is then behind the time of the first.

**The argument, checked** by a model that did not write it. It holds for a skip to a bare place, unless every start leaps. It proposed a skip that names a ref.

**A skip that says what it may pass.** A ref would not do. A source can send a lost message again, which then has its old ID and can get its old place, behind a new message. Nor does a ref vouch for the other shards.
An `as_of` that is noted with the place does both, but the Go calls could only read one as they skipped. They now have `ConsumerNow` and `SkipAsOf`, and the manual says to note it (`TestASkipWithItsAsOfPassesNothingNewInCopiedFiles`). The commands only skip all.

**The same mistake elsewhere,** found by reading. The error of a damaged block advised a skip to the place behind it, which also passed the unread messages of every other shard. It now names its shard (`TestASkipInOneShardPassesNothingInAnother`).

**Closed** by [deleting the skip to a place](../required-preconditions.md). A skip passes exactly what had been saved at its `as_of`, which a store that has gone back refuses.

**Tests.** `TestASkipFromBeforeARestorePassesNoLaterMessage`, `TestASkipWithItsAsOfPassesNothingNewInCopiedFiles`, `TestAConsumerIsToldHowToPassADamagedBlockOfMessages` and `TestAnIdleStreamsAsOfSparesWhatComesAfterARestore`.
