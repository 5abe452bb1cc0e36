# A held store confirmed replies that were then lost with it

Status: fixed

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** An inbox started on an old copy and was held. Its service went on posting, and the operator put the latest store back, as the manual says. Of 27 confirmed replies, 14 were gone untold.
And a service whose settings named two removed machines posted 88 of 400 replies to a trial restore that ran on those. Once that trial was resumed, the service left the real inbox altogether.

**Causes.** A held store took changes under `api.token`, which was meant for the operator, but a service has the same token. And `Connect` told stores apart only by their counts of syncs, of which a trial has about the same, or more.

**Fix.** A held shard refuses each reply, withdrawal, deletion and ban with `held`, in the change's own transaction, unless its caller names that very hold. Go programs do so with `inbox.DespiteHold`.
The commands do it for deletions, withdrawals and bans, and say that those count only if this store is resumed. `inbox reply` does it only after a restore or an import, since a store that came back by accident is likely to be set aside.

Each machine now tells the inbox's address by its settings, and whether it leads a held shard. Of two stores with different machines, `Connect` takes the one with its own settings' address, and then the one that is not held.
Its first call waits until a leader of such a store has answered, or all machines have, for at most 2 s.

**Two faults in that fix,** which a model that tested it found. Stores were told apart by any difference in their lists of machines, so after a move of the address and a removal, a running service took its inbox for a trial, for good.
Two lists that share two machines are now one store's, only fresh answers count, and a store stays shunned only if the inbox has answered after it (`TestConnectFollowsAnInboxWhoseAddressHasMoved`).
And a batch got `held` as a whole if one item did, although `resume` had released another item's shard. Now it does only if all do, and otherwise finishes the resumption and adds the rest (`TestABatchThatMeetsAResumptionIsSavedWhole`). While a hold spreads, each item has its own result.

By reading, it also saw that a cut from the inbox made a service turn to a held trial, and that short calls each waited anew for silent machines (`TestConnectKeepsToItsInboxThroughACutBesideAHeldTrial`, `TestShortCallsWaitForSilentMachinesOnlyOnce`).

| Other option | Why not |
| --- | --- |
| A token of its own for a replicated trial, as [a spare has](spare-takes-the-replies.md) | A real restore in which only some machines have lost their folders would then have two tokens. |
| Count a held store's changes, so that the latest is held when it is put back | The replies are still lost, and the latest store could then only be resumed as gone back. |
| Refuse any store with another address | A service whose settings predate a move of the address would be shut out. |

**Cost.** A service that repeats its replies during a hold must name it, or wait for `resume`. While a shard is down, no hold can be named, so the others take no change either. A `Remote` from `Connect` takes one more round trip before its first call. The first rule needs the shard's leader and the called machine to have this release.

**Limits.** A resumed trial is a second inbox. A service takes it for the first if it has the real address, or if the service's settings name no machine of the real inbox that answers within 2 s. So keep a service's `peers` current.

**Tests.** `TestAHeldInboxConfirmsNoChangeUnlessItsCallerKnowsOfTheHold`, `TestACallThatNamesAnotherHoldChangesNothing` and `TestConnectTakesNoTrialForItsInbox`.
