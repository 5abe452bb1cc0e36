# Upgrades on the real programs

The tests open fixtures, which cannot show an upgrade under load, or what a killed process leaves. So a tester who had written none of this release ran the six releases' own programs, and then today's in their folders.
Nothing was lost, doubled or reordered. The checker of the loaded runs found a planted loss, repeat, reordering and missing reply.

| What ran | Runs | Result |
| --- | --- | --- |
| A network of each release, with plain and locked conversations, an app's stored stream, an upload that was cut off, and replies that waited. From the fifth on, also replicas, a reporter, an invitation and backups. After the upgrade, the inbox went back to its old backup or copy. | Each release with its own store, and each on PostgreSQL without the app | Every text, file and reply came once. What the restore took arrived once when it was sent again. |
| A loaded network of 81d37841, with 4 authorities, 15 relays, a replicated inbox and a tip line, upgraded one host at a time but for the replicas. | 2: authorities first, and authorities last with 46 lone inboxes and killed replicas | All 12,884 receipts and 2,090 replies held. No text waited over 2.6 s for its receipt. |
| Replicas of the fifth or sixth release, stopped or killed under load, often with one lagging, old or empty. Two machines then went back in turn to their disks from before the upgrade. | 22 seeds | Every receipt held, with no operator. |
| The same, and then two or all three went back at once. | 8 seeds | Two were refilled in 3 runs of 3. Three were held in 5 of 5. |
| Two processes on a primary and its standby, killed under load, and imported. | 4 seeds | All 37,683 receipts held. |
| The commands, page and documented calls of 81d37841 against today's inbox. | 1 | Each worked, or named its step, but for those below. |

After the later fixes, at ccc38b098, the first row ran again for three releases, the second once and the third on six new seeds. All held, and a text waited at most 3.5 s.

## What it found

- `inbox seal`, `standby-gone`, `accept-restore` and `init --postgres` gave only a usage error. They now name the step.
- The changelog had no step for `StreamState.WithAddress`, or for the options of `inbox.Import`.
- The sixth release calls an upgraded store damaged, since it reads the header's gaps before its version. That program cannot be changed, so the changelog warns of it.
- The manual said that `import` asks for the other processes' folders. It asks for its own too.

A wrong guess: idle sources of 81d37841 waited up to 80 s for a reply while the relays were upgraded, which looked like a cost of mixing releases. With the old relays only restarted, they waited up to 56 s, and in the second upgrade 55 s.
