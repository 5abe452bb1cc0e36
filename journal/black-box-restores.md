# The black-box check under restores

**Problem.** fde07fa passed the black-box check, and still skipped messages and hid lost files after restores. The check sent one file at a time, restored only a lone database, and ran no command across a restore.
Its service had also read everything before each backup could come back, so there was nothing to skip.

**What was added.**

- Sources attach up to four files at once, and a source must be told of as many lost files as are gone.
- The service follows the manual's three steps, with `id` and `restored`. Where the inbox has neither, it goes by the cursor. It must not act twice on one message.
- It looks at the start of the log before each trim, which shows a skip at once. A gap in a stream's numbers does not, if the source was told of the same numbers by another copy of the store.
- Under `--restores` it is about a second behind, and the store that a restore replaces becomes one more backup. So unread messages go and come back.
- With `--spread`, the second inbox has two databases too, and each is restored alone.
- `restores.sh` restores the inbox in the middle of `send` commands with 12 files each.

**Runs.** All had `--users 8`, on a machine with 32 cores and a load of 20 to 400. The PostgreSQL runs had `--spread`. For fde07fa the check was built in that commit's tree, since its sources link the library.

| Check | Code | Store | Seed, `--for`, `--restores` | Faults | Messages and files read | Result |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | 33ed1b8 | embedded | 1, 120 s, 15 | 150 | 41,862 and 196 | held |
| As it was | 33ed1b8 | PostgreSQL | 2, 120 s, 10 | 140 | 38,686 and 146 | held |
| Extended | fde07fa | embedded | 3, 100 s, 20 | 140 | 33,362 and 224 | 229 skipped, 79 acted on twice |
| Extended | fde07fa | PostgreSQL | 4, 100 s, 16 | 133 | 30,092 and 315 | 215 skipped, 10 acted on twice, 55 silent losses |
| Extended | 33ed1b8 | embedded | 3, 100 s, 20 | 140 | 32,679 and 156 | held |
| Extended | 33ed1b8 | PostgreSQL | 4, 100 s, 16 | 133 | 28,040 and 199 | held |
| Extended | 33ed1b8 | PostgreSQL | 5, 120 s, 30, with `--gap 2s` | 120 | 37,691 and 304 | 859 lost replies, by the check's own fault |
| Extended | c1f17ad | PostgreSQL | the same | 121 | 35,281 and 306 | held |
| Extended | 4456f34 | embedded | 3, 100 s, 20 | 140 | 33,650 and 226 | held |
| Extended | 4456f34 | PostgreSQL | 4, 100 s, 16 | 133 | 30,749 and 276 | held |
| Extended | 4456f34 | embedded | 6, 120 s, 40, with `--gap 2s --bulk 5` | 140 | 38,187 and 399 | held |

The manual of fde07fa admits that one cursor is not enough after such restores, so its skips are the limit that [has since been removed](bugs/cursor-skips.md).

`restores.sh` failed in the first round of 4 runs of 4 on fde07fa. Three times a source was told of too few lost files (0 of 1, 2 of 13 and 6 of 9), and once a file arrived twice.
On the mended code it held in 3 runs of 3, in which 52 of 54 sources lost files. `commands.sh` held in 2 runs of 2, and in 5 of 6 with an upgrade from fde07fa.

**What each flag was.**

- The 859 replies were all posted as the run ended its sources, or later. The service was 40 s behind, and the drain did not count a message that had first been sent before the last restore. It now waits until the services have caught up.
- One run stopped because the inbox was struck before it had made a new store, and there was nothing to back up. That backup is now left out.
- In the one failure of `commands.sh`, a text arrived twice, and its log was not kept. A loop of the same steps gave 6 repeats in 647 kills. Each of those commands had printed "Saved", and its repeat gave no warning. That is [send-repeats](bugs/send-repeats.md).
- The first `restores.sh` gave a command three tries, and so met [a new bug](bugs/loss-told-again-during-an-upload.md) in 2 runs of 2. It gave 30 until that bug was fixed, which has a script of its own.
- It also demanded at first that some file stay lost, and failed twice for want of one. A repeated command delivers its lost files again, so it now demands that some source was told of one.

**Not shown.** No run on fde07fa was seen to break the rule that counts lost files in the library. Only `restores.sh` showed those losses.

## A power cut that looked like a fork

With `--for 90s --harsh --seed 62008`, all 30 streams of a source forked after its power cut, and 417 replies came as withdrawn. The simulated application had not synced its states since 3403232b.
It came back with states up to 38 s old, having called `Keep` on newer ones, so the library rightly treated them as old copies. Another seed had held only because its cuts took every state, and the users opened new streams.

Counting a power cut as a lost disk made that record hold, but would have excused a real fork. So the application now syncs wherever power can be cut, and the same seed holds with all 60 streams resumed and none forked by a cut.
Other runs do not sync, since 900 streams under overload would then measure the disk.
