# Leads about which copy of a store serves

The testers, all models, left these suspicions. This page says what became of each.

| Lead | Outcome |
| --- | --- |
| A refilled replica may take one store's entries on top of another's state. | It could keep links to both. [It now takes neither](bugs/left-out-machine-undoes-a-restore.md), and a simulation with disks of another store compares all states. |
| One foreign and one empty replica may undo a restore. | That is the same bug. |
| Two restored machines may call each other foreign, if only one met the third's first disk. | True, as `TestRestoredReplicasAgreeThoughOnlyOneMetTheThirdsFirstDisk` showed. Each peer marked an empty place as filled by itself. The empty replica now takes the founder that either knows, and marks its place only if neither knows one. |
| After a copied `peer`, replicas did not become current even once all had restarted. | Not traced. The copy [no longer takes part](bugs/copied-peer.md), and one rerun ended with all current. |
| `grow` does not check that its machine is among the peers, so three others would begin an empty store. | True. Behind NAT it cannot check, so [the others wait](bugs/growing-again-serves-an-old-store.md) for the grown store. |
| A new `peers.key` cannot be taken one machine at a time. | True, and [mended](bugs/new-peers-key-hangs-the-restart.md). The manual also asks for a new backup. |
| `restore` sets a shard that is a link aside as a link, and cannot move one that is a disk. | True of a link. It now refuses both before it changes anything, and `TestARestoreTakesNoShardOffItsDisk` holds that for a link. |
| `restore` in the folder `.` hides the old store. | True by reading, for the library alone. The name no longer begins with a dot. |
| A copied `own_address` sends sources to the wrong machine. | True by reading, and nothing is lost. The manual's steps and `restore` leave it out. |
| Two releases that restore one backup could differ in the tokens, under one origin. | True by reading. They now take different origins, and so are foreign to each other. |
| One backup is restored twice, leaving out another machine each time. | True, and [mended](bugs/second-restore-undone.md). |
| Two replacements on the earlier release could outvote the only current replica. | By reading, no longer. Each [gets the store's origin](bugs/first-start-on-two-releases.md) with a snapshot. |
| A missing `store/grown` sets a sound store aside. | True, and [mended](bugs/growing-again-serves-an-old-store.md) for stores whose origin comes from the word. |
| A replica once took 66 s to become current on busy cores. | Not traced. Its state suits [a copy that repeated itself](bugs/replica-never-catches-up.md). With that mended, one run of the same seed on three cores had 56 faults of the inbox, and the longest return took 7 s. |
| A replica whose `WITNESS` was removed after a clean stop starts as current. | Harmless, by reading. Its log gives back what the state lacks, and it halts if the state is behind the log's start. |
| Two replicas with damage in different bodies may never refill the third. Damage may halt a replica that a whole copy could have mended. | The first is [an open bug](bugs/damaged-pair-refills-nobody.md), and the second is true by reading. Neither gives a wrong answer, and `status` names the failure. |
| A long absence may cost a copy of nearly everything, and reads may flood a follower that is being probed. | Not tried. They would cost only time. |
| A lone inbox's backup keeps `own_address` on any machine. | True by reading, and not changed. A lone inbox has only one machine, and one that [left PostgreSQL](bugs/import-strands-the-sources.md) needs the setting. |

We played 6,000 seeds of the replicas' simulation after these changes. Seed 262 failed the check that one request erases a text within a second.
The leader had handed over just after the deletion, and its heir erased the text after 3 s, as designed. Another 9,000 seeds before the changes had not met that moment.
