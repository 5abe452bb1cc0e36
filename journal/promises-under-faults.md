# Every promise under faults

This release changed how stores are held, how repeats are recognised, where replicas live and what a full node does. So a tester, a model that had written none of the product,
listed what the brief and the manual promise, and checked records of the real programs against that list. It also ran the [black-box check](../bench/blackbox/README.md) on new seeds.

No run lost, doubled or reordered a confirmed message, apart from what a restore took and the source was told of. One bug was found and mended.

## The tester's own check

Each host was a process in a network namespace of its own: four authorities with epochs of 12 s, 18 relays, and a lone or a replicated inbox.
The load was 72 `Stream`s at uneven rates, ten `Conversation`s in apps that were killed every few seconds, 40 plain connections, and a service that read, answered and deleted. It only wrote down what it sent and got back.
Hosts were killed, stopped, paused, starved, cut off in one or both directions, narrowed to 1 Mbit/s, given new addresses, and restarted on old or empty disks. At the end the whole store was read again, and a replicated one also without each of two zones or machines.
The rig shares no code with the black-box check, and is not in the repository. All runs shared five cores of an AMD EPYC guest, up to five at a time.

| Scene | What it adds |
| --- | --- |
| zones | The inbox grows to six machines, loses zones, heals, changes an address and shrinks. |
| wild | Two inbox machines fail at once, while a third gets a bad disk and others are added or removed. Healing starts after 5 s. |
| restore, lone | `inbox restore` takes a replicated or a lone inbox back to one of its last two backups, and the service posts its replies again. |
| overload | 1,500 more users transfer files through relays of 3 to 6 Mbit/s and 64 MiB. |
| silence | All entries, all middles or all exits are silent for 270 s. |

The checker noticed each of these, when it was planted in a real record: a lost, a repeated and a reordered message, a lost and a repeated reply, an untold and a false loss, a dropped connection, a second consensus, and a weight that grew by 1.3 times.
It cannot tell whether a backup holds what was under way during it or across a restore, and allows both. So it missed a planted loss of one such message, which its source had been told was lost.

## The promises

The first four rows are the brief's. The others follow [the manual's list](../docs/promises.md). "Black box" means that only that check tried the promise.

| Promise | Verdict |
| --- | --- |
| A confirmed message arrives exactly once, in its stream's order. | Held |
| No relay learns both a client's address and its destination. | Held for who contacted whom. What a relay can read or time was not tried. |
| An epoch has one set of weights, and none grows by over 1.25 times. | Held for every copy seen at authorities, entries, exits and clients. The draws themselves were not seen. A weight of zero has the exception below. |
| Overload refuses or delays new circuits, and drops no open one. | Held |
| Every send gets an outcome, and nothing arrives that nobody sent. | Held |
| A refused message never arrives. | Black box, with full disks |
| Replies arrive once and in order, and files arrive whole. | Held |
| A killed app delivers each letter once, and misses no reply. | Held |
| A letter that is repeated under its key adds nothing and keeps its number, even after its deletion. | Held |
| Receipts outlast power cuts that drop unsynced writes. | Black box |
| Any one inbox machine can fail, and an old or empty disk catches up first. | Held, also during moves and other faults |
| Growing, shrinking and healing lose nothing, and a removed machine ends. | Held |
| Receipts resume within 5 s of a zone's loss. | Held, with gaps of at most 3.7 s |
| The other machines go on within 3 s of one's death, or of a change of machines. | Black box: **missed** in two runs on shared cores, by 0.1 s, and by 3 s while the inbox grew |
| No machine shows stale data, and deleted text leaves the files in about 10 s. | Black box, which allows 20 s. The tester found no deleted text at any run's end. |
| An inbox that has gone back is held. | Black box |
| A restore loses only what came after its backup, and each source is told that once, by number. | Held, with the exception below |
| After a restore, repeats keep their `id`, and a reposted reply arrives once. | Held |
| A plain connection's bytes arrive in order while its exit lives, and a cut one never looks whole. | Held |
| No silence of under five minutes ends a circuit. | Held while the relays stayed listed |
| A failed relay costs only time, and transfers recover with it. | **Broken**, and mended below |
| A consensus has a quorum's signatures, no host goes back to an earlier one, and agreement resumes after a lost quorum. | Held |
| A client contacts only entries. Logs hold no client's address or text. No node ends by itself. | Held |

Neither check tried sealed tips, the pages, codenames, bridges, quotas, retention, tokens, the weights' resistance to cheats, herding, or an exit's memory at scale. The manual's list names their tests.

## What was found

**A relay's limit for its CPU could stay for good.** In three runs, messages of 70 kB took 10 to 45 s long after the last fault, and held up their streams. The first guesses were the budget of draws and a dead leg, and both were wrong.
Logs inside the senders then showed that the slow circuits shared two exits, and both had been starved for some seconds while the machine was busy.
One late period without bulk had set the limit's part for bulk to zero, which a raise only multiplies. One exit still had that limit 100 s later.
The floor now applies whenever there is a limit (`TestALimitEndsEvenIfALatePeriodHasReadNoBulk`). On the same seed, the longest wait of such a message from 15 s after the faults was 18 s before the fix, and 1 s after it.

**A part can be named as lost and then saved.** An app's file was saved, and the app never stored the receipt. A later connection listed the file, a restore took it, and `OnLoss` named it, although the outbox then sent it again under the same number.
Each statement was true when it was made, and the file arrived once. Only the inbox can compute a part's print, so the source cannot tie a listed part to a queued letter. `Loss` now says so.

**A weight that was zero starts again like a newcomer's.** An entry had lent the middle 2,189 kbit/s, then nothing for 16 epochs, and then 5,670, which was 2.5% of that position.
The black-box check allowed the last weight or 5,000. The authorities keep to the last weight only for a relay that was unlisted, and otherwise give 21% of the full weight, as they did in 81d37841. A new identity gets as much.
So the check's rule was wrong, and CI could have failed on it by chance. It now allows a newcomer's weight in just that case (`TestOnlyAWeightThatWasListedAsZeroStartsLikeANewcomers`). The runs below used the old rule.

## The runs

These came before the last fixes, on commits from 79e28e0c to 79b78a81.

| The black-box check | Messages | Result |
| --- | --- | --- |
| 73101 `--for 300s --restores 30` | 194,436 | Held |
| 73102 `--replicas 3 --moves --for 300s` | 187,979 | Held |
| 73103 `--harsh --for 180s` | 117,261 | Held |
| 73104 `--replicas 5 --harsh --for 180s` | 115,895 | **Failed.** After a power cut, two writes took 3.1 s. |
| 73105, the manual's overload | 437,652 | **Failed.** On cores that three other runs shared, the service had read 230,290 when the drain ended, and was still reading. |
| 73106, the same | 437,652 | **Failed.** The service read all, but posted a third of its replies after the check had stopped the sources. |
| 73107, the same with `--drain 420s` | 437,652 | Held |
| 73108 `--replicas 3 --moves --harsh --for 240s` | 151,848 | **Failed** on two rules. While the inbox grew beside three other runs, 15 writes took 3 to 6 s. And one weight began again too high for the checker, as told above. |

| The tester's check | Receipts | Result |
| --- | --- | --- |
| zones 23; wild 14 and 21 | 158,700 | Held |
| overload 15 | 31,541 | Held. It refused 2,061 dials, and all 1,009 open connections ended whole. Receipts took up to 208 s. |
| restore 17; lone 16 and 18 | 119,499 | Held |
| restore 11 | 49,309 | **Failed** as "false alarm". The checker did not know that a later restore can bring messages back, nor the exception above. The record passes the amended checker. |
| lone 12; restore 13 | 83,259 | **Failed** as "order". The record dated a message by its handling, so 45 repeats seemed to follow no restore. In each case the message before had been handled within 2 s of a resume. Later records date the page. |
| lone 12, three more times with added logs | 116,702 | Nothing was lost. Two runs were **slow**, by the bug above. The third had another change to the same limit, and was not. |
| lone 12, with the fix | 36,061 | Held |
| silence 22, twice | 19,206 | The rig crashed in the first. The second held, but other relays soon took the silent middles' places. |
| silence 24 and 26 | 28,216 | **Failed** as "dropped". No message was lost. In 24, the short epochs unlisted every entry, and the lease ran out before one was listed again. In 26, connections were reset after the cut, probably by the destination's TCP keep-alive. |
| silence 27 to 29, with no consensus meanwhile and no such keep-alive | 41,835 | Held. All 120 connections ended whole. |

These followed the last fixes, on 7f3d2c9b, two at a time. They are shorter, and no run was repeated.

| Run | Confirmed or sent | Faults | Result |
| --- | --- | --- | --- |
| Black box 73201 `--replicas 3 --moves --for 150s` | 97,895 | 31 | Held |
| Black box 73202 `--restores 15 --for 120s` | 82,738 | 150 | Held |
| Black box 73203 `--harsh --for 100s` | 68,568 | 100 | Held |
| wild 32 | 32,012 | 111 | Held |
| restore 33 | 29,145 | 96 | Held, through three restores |
| overload 34 | 18,541 | 56 | Held. It refused 959 dials, and all 949 open connections ended whole. Receipts took up to 83 s. |

Every replicated black-box run also had `--users 30 --bulk 1`, as in `replicas.sh`. No run used several machines.
