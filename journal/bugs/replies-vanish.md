# A restore loses confirmed replies, and nobody was told

Status: fixed

**Closed** by [holds](../holds.md). A restore overwrites nothing, and its store is held, so the loss is the operator's own act, and the replies can be posted again before any source is served (`TestARestoreUndoesNothingThatASourceOrServiceCouldSee`). What no program can tell is in [every-copy-is-gone](every-copy-is-gone.md). The rest of this page is from before.

A restore loses the replies that were confirmed since its backup, and nothing named them.

**Fix.** `inbox restore` reads the store that it sets aside, and lists the replies that only that one holds and that had not arrived (`TestARestoreNamesTheRepliesThatItLoses`).
It does not post them again, since a replica that lags may hold one that has been withdrawn.
The list first missed a reply whose damaged body the backup had left out, as a tester, a model, saw by reading (`TestAReplyWhoseBodyTheBackupLeftOutIsListedAsLost`).

**What stays.** Nothing names them if the old store is gone, or after a restore by other tools. `TestKnownBugRepliesVanish` shows that.

**The argument, checked** by a model that did not write it. [It says](../restores.md#what-no-rule-can-mend) that the backup equals a store that never had the replies. That holds if the old store is gone and the source was away, since then no trace is left anywhere. A source that has had a lost reply lists it in its next hello, but that one did arrive.

## The patches of dadca897, which are gone

**Found** by reading, and shown by the stores' tester (the script stores/k3). A reply that was posted after the backup is gone, and the next one gets its number.

**Cause.** A store that is restored from before a reply has the same bytes as one that never got it, and a source that was away has the same state.

**The loss.** The manual gives the steps: keep each reply until it is taken, and post the rest again under their keys after `missed`. `TestRepliesThatTheServiceKeepsOutlastARestore` runs them.

**The silence.** The manual's restore leaves the folder in place, and `cursors.json.replies` already had a mark for each reply. It now also keeps each stream's highest number, and counts the numbers that another reply has taken.
A reply is lost if its number is beyond the store's count, or was taken so. `GET streams` gives `replies_lost` and `first_reply_lost`, and `inbox list` shows them, as both already did for lost messages.
The marks are written after a commit and read before the store, so a reply that is being added never looks lost.

**Wrong guess.** This file once said that the folder could not stand in, since it would need a synced record with each stream's ID. The store has the IDs, so a table under their hashes is enough, and a record that misses half a minute tells more than none.

**Rejected.** To fill the lost numbers with withdrawn replies would tell the source too. But a source that had fetched them would be shown deletions that never were.

**Can `taken` be wrong?** By reading, a hello counts for `kept` only once the store has been found to hold its last reply, by tag, so a lost reply never makes its successor taken.
A service that goes by number alone can take the successor's `taken` for the lost reply's. `first_reply_lost` now says from which number on.

**Tests.** `TestAStreamSaysWhichRepliesARestoreLost`, `TestAReplyThatIsBeingAddedNeverLooksLost` and `TestTheListNamesTheRepliesThatARestoreLost`.

**Cost.** Each reply takes two more reads and one more write of the file, which each commit syncs, and each listed stream up to four reads.

**What is left.** Nothing is told if the folder goes back too, if this machine was down or cut off while another posted the reply. A stream that began after the backup is listed only once its source connects.
No fix is possible when the folder goes back, since every byte is then as it was.

**Found in the fix** by its tester, a model. Two processes of one folder both counted a reused number, so 1,000 lost replies showed as up to 1,042. They now count under the ledger's lock, which only a reused number takes.
`TestProcessesOfOneFolderCountAReusedNumberOnce` shows it. A process that hangs with the lock is not waited for, and may then count one commit's numbers again.

A second tester, also a model, found two more.

- After an empty start, a reply that was posted again under its key still counted as lost, and its number as reused. Its mark came from the key's digest, which depends on the store's secret. A second mark now has a short digest of the key alone (`TestAReplyThatIsPostedAgainToAnEmptyStoreIsNotLost`).
  So the file recalls half as many keyed replies, and lets its holder test a guess at a key. A digest with the content would have let them test a guess at that.
- A process that was down while others took the lost numbers counted none of them.
  A first fix was undone. A listing compared each stream's last marked reply with the store's, and those before it if that differed. Its tester, a model, then had replies that were posted again to an empty store counted as lost for good, since a stored reply lacks the digest by which a mark knows its key. A wrong count is worse than the narrow gain. It also counted too few if the late process posted first.
  A key's row now stores that digest. Before a listing on a shared database, the process compares the trails of tags and keys with its marks, back to the tag that it compared last. So it also sees replies that have been deleted (`TestALateProcessCountsTheLostRepliesWhoseNumbersOthersHaveUsed`, `TestALateProcessCountsNoReplyThatWasPostedAgainToAnEmptyStore`).
  That costs 8 bytes for each key, a mark for each listed stream, and a transaction for each 64 listed streams that have marks. It passes over a reply that is not among its stream's last 1,024, and a keyed one from before format 5.
  The count can still be one too low for a moment, between the commit of a reply that reuses a number and its mark.
