# The seventh release's promises, settled row by row

**Problem.** A model listed where the documents of 67f89e29 contradicted each other (X), and where they promised less than those of 81d37841 (V). [The same was done](promises-settled.md) a release earlier.

**Rule.** The stronger statement is the promise. **Mended** means that the system now keeps it. **Stated** means that no program could, so the exception stands beside the promise and where the user chooses. **Listed** means that a cure may exist but is not built: the promise stands, with a link to an open bug that has an expected failure. **Corrected** means that one text was simply wrong.
A first draft wrote each open bug into its promise as an exception. That weakened the promises again, and was undone.

## Contradictions

| Row | The promise, and what denied it | Outcome |
| --- | --- | --- |
| X1 | Only the chosen reporter can open a tip, but can hand it over. | **Stated** in the promises, the sources' manual, the help of `--for` and the page, since a reader can always copy. The reporters' page asks before such a hand-over. |
| X2 | A source learns what a restore lost, but a codename did not. | **Mended** as far as dates: a codename is told that the inbox went back, and to when. It keeps no record to compare, which is **listed** as [old-copy-untold](bugs/old-copy-untold.md). |
| X3 | Sources learn of new reporters first, but could miss a change by a minute or for 14 days. | The minute is [**mended**](bugs/letter-leaves-for-a-revoked-key.md). A hostile operator's silence looks like no change, so the 14 days are **stated**, in the manuals of sources and tip lines too. Dropping a key with `--new-reporters` has [its own bug](bugs/buffered-letter-leaves.md). |
| X4 | An abandoned call changes nothing, unless a proxy delivers it late. | **Mended** for calls with a deadline, and [**stated**](bugs/closed-call-takes-effect.md) for cancelled ones. |
| X5 | A store never opens with less than it saved. | A copy by `cp -r` is **mended**, and so is a dropped write beside a second disk. A lone disk that lies is [**stated**](bugs/dropped-write-looks-torn.md), and snapshots are [**listed**](bugs/every-copy-is-gone.md). |
| X6 | Any one machine can fail, but "stop no machine" during a move. | [**Mended**](bugs/move-turns-a-loss-into-a-wait.md): that needs no operator. The wait for a copy to fill is stated on the page of moves, and [**listed**](bugs/replicas-wait.md). |
| X7 | A path serves for 12 minutes, but an exit can keep a stream. | [**Listed.**](bugs/steering-remains.md) To leave while the next exit is full would drop an open circuit. The cure for a trickled message is to resume long messages as files do, which changes the protocol and was not tried. |
| X8 | A token has only its rights, but deleted colleagues' older tips. | [**Mended**](bugs/token-too-wide.md). A token for all streams has that right, which the reporters' manual now says. |
| X9 | Bytes arrive whatever happens to entries and middles. | **Stated** for a user whose entries have all died, at `Conn` as in the promises. [Small networks](bugs/entries-run-out.md) and [early dials](bugs/early-dial-is-reset.md) are **listed**. |
| X10 | A dead exit's connection hangs for five minutes, or for eight. | **Corrected** to five, or eight if it was idle. A shorter wait would end circuits that are owed five minutes, or wake an idle phone more often. |
| X11 | Transfers share their line with TCP, but 41 of 300 replays failed. | [**Mended**](beside-tcp.md) in the replay. The kernel's own TCP still wins in some runs, which is [**listed**](bugs/waits-under-overload.md), and now has an expected failure. |
| X12 | Programs of all ages share a network, but the first four releases' sources are refused. | **Stated** beside the promise. Their data opens whole after an upgrade, and no code is kept for old programs alone. |
| X13 | A death costs 3 s and a zone 5 s, or else 7 s. | The 3 s and 5 s are the promise again, and `bench/blackbox/failover.sh` times them. The 7 s after a slow spell are [**listed**](bugs/replicas-wait.md), with a new expected failure. |
| X14 | 64 new streams a minute are free, and 500 an hour. | **Corrected.** They are two allowances, and a stream is free while both last. |
| X15 | A file that is sent on is stored once in each shard, or once for each call. | **Corrected** to the second, which is what the code does. A shard does not know that another's file is one that it has. |
| X16 | Stored times are no finer than `time_step`. | [**Listed.**](bugs/stolen-keys.md) The setting links to all that tells more. |
| X17 | `retention` counts only running time, and deletes on time. | **Stated** at the promise and the setting. Time switched off looks like a wrong clock. Other lateness is [**listed**](bugs/retention-late.md). |
| X18 | No client takes an exit past its memory. | [**Listed,**](bugs/relay-passes-memory.md) at the promise and the setting. |
| X19 | A dead entry costs 2 s, or 12 s on a path that sheds. | [**Listed.**](bugs/waits-under-overload.md) An entry that is short of CPU is as silent as a dead one, and moving its users would add to the load. |
| X20 | Weights come from no relay's claim, but a claim lowers one. | **Corrected.** The README says that a relay's word can only lower its weight. A test network without witnesses was already stated. |
| X21 | `send` takes 4 MiB, or 64 KiB less if it is sealed. | **Corrected** in the sources' manual. |
| X22 | `shards` defaults to 24, or to two for each peer. | **Corrected.** `init` writes 24. Settings without the line keep their meaning, since their stores depend on it. |
| X23 | A damaged store takes three steps, or four. | **Corrected** to four. |

## Weakened promises

A star marks those for which a failing run was the reason, at least in part.

| Row | What had gone | Outcome |
| --- | --- | --- |
| V1\* | One run had carried the full size. | The target stands, and the README gives the last run. One machine cannot show a miss, so it is [**listed**](bugs/promises-untested.md) with an expected failure that only counts the untested promises. |
| V2\* | No weight grows by more than 1.25 times. | [**Mended**](bugs/weight-grows-through-zero.md), with the earlier words. The black box's check is again the one from before 25084c5f, byte for byte. |
| V3\* | A shard waited only after a reboot beside a death. | A loss in a move is **mended**. A death beside a replica that is away is [**listed**](bugs/replicas-wait.md). It is the price of waiting for all three, which the manual now explains. |
| V4 | Others go on within 3 s. | As X13 |
| V5 | Others lead a slow machine's shards within about 5 s. | The words are back, and `TestASlowLeaderGivesUpUntilItIsQuickAgain` allows 5 s where it allowed 8. |
| V6 | A conversation's letters arrive in order. | It stays as it is. A text that waits behind a file breaks the aim that small messages take no seconds. |
| V7, V8 | Only the chosen reporters read, and only the user changes them. | As X1. The newsroom key is a stated feature, by which a stolen key is revoked. |
| V9\* | PostgreSQL held no readable text. | It went with PostgreSQL, and replicas keep its other promises. The page on importing now says that rows are no longer encrypted. |
| V10, V11 | A `Stream` outlived its process, and the fourth release's sources worked. | They stay gone, with their upgrade steps. See X12. |
| V12 | The README listed every bug. | It does again, and `TestTheKnownIssuesAreTheOpenBugs` holds that. |
| V13\* | Circuits get their share beside TCP. | As X11 |
| V14, V15 | Figures for waits and for the service | They are measurements, and [the results](../docs/results.md) have the present ones. |
| V16, V17, V18 | A reply within 5 s in any crowd, 64 free streams a minute, and 48 KiB more in a sealed text | They stay as they are. See X14 and X21. |
| V19 | Four clauses on bridges, restarts, successors and old streams | They are back, with their tests. |
| V20 | A deleted stream leaves 800 kB at most, and replicas speak mutual TLS. | The second is back. What a stream leaves now [counts against its quota](bugs/one-stream-fills-the-inbox.md), which is promised. |
| V21 | Whole backups, calls by way of a third machine, and links that work once | They are back in the manual. |
| V22\* | Transfers filled their line, and no hold was needless. | Both promises stand. [Resting connections](bugs/resting-connections-slow-downloads.md) take ten times as many to slow an exit, and stay **listed**, as do [needless holds](bugs/needless-hold.md). [Old letters](bugs/old-letter-arrives-again.md) have their own page. |
