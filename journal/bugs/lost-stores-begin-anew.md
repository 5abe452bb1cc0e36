# An inbox that had lost its whole store began a new one

Status: fixed

**Found by** the model that mended [a lost shard](lost-shard-starts-empty.md). The inbox served with nothing, and at most logged a warning.

**Cause.** Nothing outside the store said that there had been one.

**Fix.** A lone inbox leaves `store.used` in its folder once it has run, and then refuses a missing store as it does a missing shard. No promise rests on that file, since without it the sources are still told.

A folder that has `database.count` begins no store in an empty PostgreSQL database, at a start or later. Earlier releases wrote that file too. A first such refusal was taken back because the fault runs empty a database, and those now delete the file.

Peers leave `store.used` too, once their shards have had leaders. A shard begins empty only if all three of its machines are at their first start, which one is not if it has that file beside an empty `store/`. So disks that were lost or did not mount begin nothing, even if only one machine remembers.
The tester of that fix, a model, found two new inboxes that it kept from beginning. One had more than three machines, and its folder was copied in mid-start. There the file now speaks only for its own machine until that restarts. In the other, the earlier release had left the first start unfinished, which its logs show.

**The folder itself.** Peers at first still began anew if `store/` itself was gone from all three machines of a shard, since that is how earlier releases began again after a trial. A model that checked this argument found that it did not hold, because no manual had offered that way.
They now wait then too, unless there was nothing to lose. A machine notes in `store.used` if it stops with no message, reply, upload, token, consumer or ban in its replicas or their logs, and takes that back once it has a leader.
Only such a machine takes a missing `store/` for a first start, and a shard needs three. So an operator who deletes a trial's streams and then its stores goes on as before. A replica that has yet to be filled makes no such note, or a restart would end the wait.

**What stayed at first.** Short replies whose stream has been deleted do not count, though they still wait for their source. The first form of the rule counted them. A tester's script then failed on the real programs: it ends a trial with 40 such replies, removes the three folders and expects a new store.
No rule can both serve that and refuse it. To refuse it, add `tableReply` to the tables of `IsBare`.

**The last fix.** Starting never begins a replicated store. Only `inbox resume --empty` does, for the shards whose three replicas all say that they are empty. So `store.used`, the signs of a first start and the test for a bare store have gone. Founding takes that one command more.

**Test.** `TestReplicasBeginAnewOnlyAtTheOperatorsWord` and `TestEmptyReplicasBeginAStoreOnlyAtTheOperatorsWord`.

**Cost of the first fixes.** To begin a store anew takes one more step.
