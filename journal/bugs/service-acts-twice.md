# After a restore, a service acted twice

Status: partly fixed

A service is given a message again, under the same `id`, if it crashes before its acknowledgement or a restore undoes that.

**What no program can tell.** In one history the service dies just before it acts on a message, and in the other just after. The inbox has seen the same calls in both, and must give the message again in the first (`TestKnownBugServiceActsTwice`).
Only the service's own transaction knows which it was, and the `id` is for that. Likewise, a backup is the same whether or not an acknowledgement followed it.

**What is closed.** The API [refuses a reply without a key](../required-preconditions.md), so a service that answers again adds nothing (`TestTheRecipeActsOnceAcrossRestores`).

**The argument, checked** by a model that did not write it. [It says](../restores.md#what-no-rule-can-mend) that the action and the acknowledgement are two commits. For a crash that holds: the inbox sees the same whether the service died before or after it acted, and to withhold the message would lose it in the first case.
For a restore it holds only if the old store is gone.
It says nothing of [deletions, withdrawals and bans](restore-undoes-deletions.md), or of [replies that come again](replies-repeat.md).

**Tried, and undone.** In 8a2e8abd, `inbox restore` acknowledged again what the old store showed as acknowledged, unless it lost a reply. That [went with the repeating of deletions](restore-undoes-deletions.md), on which it was built.

## The patches of dadca897, which are gone

**Found by** the testers of the stores and of PostgreSQL (the scripts stores/k10 and postgres/11).

**Causes.** The manual had a service know a message by its cursor, which names one saving. A message whose receipt was lost is saved again under another. A Bookmark kept only 256 stretches, and each reconnection made about three.

**Fix.** Each message has an `id`, from its place in its stream's chain. The recipe stores that with the action, and uses it as the reply's key. A Bookmark keeps all its stretches.

A service that stores only a cursor is given nothing again after an ordinary restore, of one database or of several, if the inbox's folder stays. Its `cursors.json` shows that the lost cursor descends from the backup.

**What cannot be mended.** Two cases, both in the first half of stores/k10, which passes only with the mended recipe.

- A message whose receipt was lost is saved again. The restored store equals one that never had it, so it cannot know the cursor that it had.
- The folder goes back with the store. The lost cursor may then be from the backup's own future, where the service has had everything, or from an empty start, where it has had nothing (the script stores/k1). The store and the request are the same in both. fde07fa guessed the first, and skipped.

The fix brought a bug, which its tester showed with the script break-reading/03. An inbox that was not yet upgraded gave no `id`, so the new messenger took every letter for the first, and deleted it undelivered.
`Remote` now gives such a message the ID that the upgraded inbox will. `TestAnEarlierInboxsMessagesGetTheirIDs` fails without that.

**Tests.** `TestOrdinaryRestoresRepeatNothing` and `TestOrdinaryRestoresOfSeveralDatabasesRepeatNothing` keep only a cursor. `TestTheRecipeActsOnceAcrossRestores` runs the recipe, which with the cursor on fde07fa acts three times. `TestABookmarkKnowsExactlyWhatItHasPassed` fails there too.
`TestABookmarkStaysSmall` demanded the limit of 256, and now bounds the size of one run.
That bound is 1,000 bytes, and was [raised for a while](bookmark-has-grown.md).

With several databases, a kill within 10 s of a read or of another process's start made an ordinary restore repeat. Each page now writes the folder's mark before it leaves, and each announcement records the terms, which leaves 2 s after another's start.
`TestAKillDoesNotMakeARestoreRepeatWhatWasRead` and `TestAKillSoonAfterAnothersStartMakesNoRestoreRepeat` fail without that.

**Cost.** A service stores an ID for each message. A Bookmark grows with each run of the inbox, without limit.

**A message that is renumbered gets another `id`.** The checker of the tests, a model, found this with the black-box check. A source's state goes back with the inbox, a receipt is lost, and the inbox then goes forward to a copy with other messages under those numbers.
The source goes on from the inbox's last, so it sends its outbox under new numbers, and an `id` is a hash of the message's place in the chain. `ErrForked` renumbers an outbox too.
An `id` from the content alone would make the service skip a source that says the same thing twice. One that the app stores with each entry of its outbox would do, but is a new part of the API and of the wire. `TestKnownBugServiceActsTwiceOnARenumberedMessage` shows it.

No fix is possible with the present calls. In the test the app resumes an old state, sends "tip", is told of the loss, and sends "tip" from its new state.
Take an app that had stored the receipt, whose state then came back from a backup, and whose user says "tip" anew. It makes the same calls from the same state, and the inbox and its folder are the same too.
The first needs the old `id`, and the second a new one, or the service would skip a saved message. So neither of two designs was built: a state that carries its old place across a renumbering, and a folder that recalls the `id` of each lost text.
Only the app knows which history it is in. It can put a random key in each entry of its outbox, and have its service go by that.

**Another process gave the whole log again.** The tester of the core, a model, found this on real processes with one PostgreSQL database. The service read through one process, both were stopped and a dump was restored, and the other process answered with `resume` 0.
Its folder knew the term only as far as its last sweep, up to 10 s before. Only with several databases did a stop bring that up to date, and now every stop does. `TestAnOrdinaryRestoreRepeatsNothingThroughAnotherProcess` fails without that. A stop can take a second longer if the database is down.
A process that is killed, or that stops before the others, still lacks the last cursors (`TestKnownBugAKilledProcessRepeatsWhatAnotherGave`). To take a cursor past its record for the same term would skip if the cursor is from an empty start, and only the clock tells the two apart. So it repeats.

**The two histories, checked** by the tester of the operator's side, a model. It holds for a crash, and for a restore whose old store is gone. If the old store can be read, `restore` could see the acknowledgement, and gives the message again by choice, since the reply to that message may be lost too.

**Why a readable old store is not used.** An acknowledgement says that the service has acted and has posted its replies, and the restore has taken those replies. Giving the message again is what makes the service post them again, so carrying the acknowledgement over would turn a repeat that the `id` shows into a reply that never comes.
To carry over only those with no lost reply is what 8a2e8abd did. It cannot cover a message that was saved after the backup and has been deleted, since the old store no longer says whether the service acted on it. So every service would still need the `id`, and one that goes by it gains nothing.

**Checked again** by a model that wrote none of this. That is a reason for a choice, and no proof. A message that both the backup and the old store have, with an acknowledgement and no lost reply, seemed not to need repeating (`TestKnownBugServiceActsTwiceBesideAReadableOldStore`).

**Two histories with a readable old store.** A service acts on a message and acknowledges it, and the inbox is then restored from a backup that has the message. In one history the service's own database stays. In the other it goes back too, as when both are restored to undo a faulty release of the service.
The backup, the old store, the operator's commands and the service's next call are the same in both. The second history needs the message again, or a confirmed message is never acted on. So the acknowledgement shows that the service once acted, and not that the action stands. Only the service's stored `id` shows that.

**Read again** by a model that wrote none of this. The last pair does not hold. The manual has a service whose own data goes back take a new consumer's name, so its next call differs in the second history. Beside a readable old store the repeat is therefore a choice, and the README lists the entry among the wrong answers.
