# A store is never taken for another

**Problem.** An inbox has several stores in its life: each restore makes one, and so does a spare. A model that tested the operator's tools showed eight bugs with one cause. What was kept or said about a store did not say which, so it was applied to whichever store was in place.

| What | How it now keeps to one store |
| --- | --- |
| A replica's token in memory | It has the replica's origin and founders. A replica of another store starts as after a reboot. |
| The map of machines | The store has its own copy. The folder's is taken only if it names that store, or the replicas show that it does. |
| A horizon | A held store seals none. |
| A hold | A store that comes back begins a new one. |
| A call to a spare | The spare's token differs, and the real inbox's gets `held` there. |
| A call through `inbox.Connect` | Machines tell their count of syncs, and those of a replaced store are left. |
| Files | `restore` moves them aside. |

## Which store is the latest

Names say only that two stores differ, and a hold needs to know which is behind. A lone inbox already had an order: its count of syncs leaps to the time whenever a store begins or gives history up, and a held store adds nothing to the machine's count.
Replicas now keep the same two files. The leader writes them before each receipt, and every machine tells the others all the counts that it knows: as they meet, at once after a leap, and every 10 s. A meeting comes before any vote, so a leader has heard a majority's counts before it serves.
Each transaction compares, so a count that comes late holds the shard too. A leap also goes 2^22 beyond every known count, so the order needs no clock wherever one machine has seen both stores.

This also holds a lone store that replicas have replaced, replicas that a lone store has replaced, a shard that `resume --empty` has replaced, and folders that all go back to snapshots while one machine keeps its user's settings.

## Options that lost

**Put the origin into the token, with whether that store has served.** That was the tester's suggestion. It covers neither a reboot nor a change between one machine and three, and each needed a further file.

**Note the name of the last store that has served.** A machine that is killed between a resumption and its note would hold the latest store. A count that lags holds nothing.

**Let `Connect` refuse a lone inbox if its settings name peers.** That protects neither a lone inbox from its spare, nor a service in another language, nor the real inbox from `--dir spare`.

**Give a spare a wholly new token.** `restore --alone` cannot tell a spare from a lost folder, whose services would be shut out. To accept the old token from a second file would have let it outlive the replacement of `api.token`. So the new token begins with the old one.

**Let an empty machine remember its last store.** A machine that a restore has left out is emptied just so that it joins another. It now takes a map once two of its first peers that shared a shard offer it, since [a restore has reached one of those](bugs/every-copy-is-gone.md), or once [most of the map's machines](bugs/emptied-machine-is-shut-out.md) do.

**Delete the old map when a grown folder arrives.** That covers only `grow`. `restore` and `grow` now write their first map into the folder, so unpacking that over an old folder replaces any other.

## Wrong guesses

- A restored machine whose founder is not in a map's roll belongs to another restore. It may only have been started late. The map now lists each shard's founders, and a replica is refused only if another disk has had its place.
- A call to the inbox's address can introduce the caller like any other. [A rehearsal](bugs/rehearsal-holds-the-real-inbox.md) then held the real inbox.
- It is enough that a held store adds nothing to the machine's count. [Its own count](bugs/stale-copy-resumes-as-latest.md) must stand still too.
- A backup was the only way for a hold to come back. A snapshot or a copy of a held store brings it too.

## Cost and limits

- A replicated commit writes 512 bytes to memory, which takes about 2 µs, and each piece of gossip grows by 17 bytes a shard.
- A store that is put back after another has run in its place waits for all three replicas, as after a reboot.
- A machine that has served as a lone inbox holds the replicas when it rejoins them, since they lack whatever it has confirmed.
- A store that runs only on machines which have never met its successor's is not held.

`TestNoOrderOfTheRecipesTakesOneStoreForAnother` plays the recipes on four machines as processes, and kills inboxes and tools. `-recipe-seeds` plays more orders.
