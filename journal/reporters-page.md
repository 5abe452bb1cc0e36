# The reporters' page, its index, and notes between colleagues

Reporters had only commands and hexadecimal IDs. `reporter list` read every stream on every run, which took 45 s for 4,000 streams at a round trip of 40 ms.
A colleague's reply read "Not yours.", so one source got two contradictory answers.

## Finding what is new

Only trying a key shows whose a tip is, so each reporter keeps an index, sealed for their own key. The question was how to learn what has changed.

| Option | Why, or why not |
| --- | --- |
| List all the summaries, and compare | Not built. About 290 bytes for each stream make 12 MB for each look at 40,000, and a page looks every few seconds. |
| A cursor in the log of messages | Not built. The log has no deletions, replies or bans, and a restore gives its places anew, so the index would need a repair for each. |
| A digest for each first byte of an ID | Chosen. The reporter computes the same digests from the index, and lists the ranges that differ. No state is shared, so a restore, a deletion and a lost index are all just differences. |

The digests cost the inbox a scan of all summaries, and nothing is stored for them. So the page rests twenty times as long as a look took, from 3 to 15 s.
A second call reads the first messages of 128 streams at once. Without it, 40,000 streams would need 5,000 rounds of eight calls, or 200 s.

`BenchmarkListing` times all that the command does, with 40,000 sealed tips under hybrid keys, a delay of 40 ms on each call, and three cores that the inbox shares. It leaves out TLS and the passphrase. The figures are the best and the worst of three runs on a busy machine.

| The index | Time |
| --- | --- |
| Has everything | 0.6 to 0.7 s |
| Lacks 10 streams | 0.9 to 1.3 s |
| Lacks 1,000 | 2.0 to 2.4 s |
| Is empty | 13 to 16 s |

A thousand new streams touch nearly every range, so all the summaries are listed, and the goal of 2 s is just missed. The first list misses it by far, since it opens 40,000 envelopes at about 0.4 ms of CPU each. The page shows rows as they are opened, the latest first.

The real programs, with TLS, 40,000 sealed streams and a round trip of 40 ms, shared two cores with the delaying proxy on a machine with a load of 65. `reporter list` took 1.0 to 1.2 s with nothing new, 1.7 to 1.9 s with up to 10 new streams, 2.0 and 2.3 s with 100, 2.7 s with 1,000, and 18 s the first time.

## Where notes go

A note among a source's own replies would reach that source, whose program would show that something was withheld. A new table would need its own backup, retention, quota and replication.
So notes are the replies of one stream whose ID belongs to no key. One stream for all sources also keeps from the operator which source a note is about. Its cost is that each reporter fetches all the notes whenever one changes, and opens only the new ones.

A tip names its readers, but a stranger wrote that list. So replies and notes are sealed only for cards from an invitation that the reporter has checked.
They go only to colleagues who can read every tip that the writer can. Going by the latest tip was the first idea, but an answer to a private tip would then reach everyone as soon as the source wrote once to all.

## Handing over

Sealing a tip again would copy its files, and lose its source's signature over the readers. The giver sends age's file keys in a note instead, so the stored envelope and its signatures stay as they are.
The keys travel apart from the note that names the new owner, because the colleagues who hear of a hand-over may not be allowed every tip.

Who has a source goes by a count in the notes, and not by clocks. Of two who take a source at once, the first saved wins, and the other is told.
A count alone [failed](bugs/two-reporters-own-one-source.md) where colleagues read different notes. Having each turn name the newest note that its writer had fetched would have needed a new member, and left the stored cases wrong. So a turn simply cannot lose to one that was not sealed for its writer.

## Acting on what was shown

At first each action worked out its scope anew, from an inbox that the desk does not trust. Delete then took unseen tips, and replies gained readers. Now an action carries a *mark*, which is a digest of the refs that were shown, and the names of the readers.

| Option | Why, or why not |
| --- | --- |
| Send the refs, and delete those that are still there | Not built. It would delete the old tips of a source who has just sent something real, and every row would need all its refs. |
| Refuse to delete anything unread | Not built. Clearing a flood would mean opening every source. |
| A mark over tips, replies and notes, with a dialog that counts and names | Chosen. A source that has changed in any way is left whole, and named. |

A ban first went by the mark too. That made a source who never stops writing impossible to ban, so only a ban of many does.

A note counts only if its signer could read its subject. Judging that by the tips that are still there would drop a Take as soon as retention took the tip that its writer shared. So a note holds the stream's proof, which only a tip's reader has.

## Large streams

One stream [could hold up every list](bugs/one-stream-stalls-every-desk.md) for minutes.

| Option | Why, or why not |
| --- | --- |
| Have a page of messages carry the files' heads | Not built. It needs the inbox's upgrade, and does nothing for long texts or for files of one name. |
| Read long streams beside the look | Not built. A few long ones would take every worker, and each run of `reporter list` would begin them again. |
| Give each a turn, and keep how far it has come | Chosen. |

A look first reads the small streams, and then gives out turns of a second for 4 s, four at once. Those with the fewest turns go first, and among them the latest and the smallest alternate. The index keeps what each message has shown, and goes on after the last. If the count of messages then disagrees with the summary, one was deleted, and the stream is read from its start.

The first version still took 750 MB for 600 MB of texts, since each word in the set of distinct words was a slice of its whole text.

These figures are from the real programs, with the inbox and a testnet on the same three cores of a crowded machine, in one run each. The junk is ten times what first showed the bugs. Each real tip had a file of 200 kB.

| The junk | `reporter list` printed the tip after | It ended after, the first time and the second | The page listed new tips after | Peak memory |
| --- | --- | --- | --- | --- |
| 6 GB of 4 MB texts, in four streams | 1.3 s | 1.3 and 4.2 s | up to 2.2 s | 274 MB |
| 1,500 sources with 256 KiB of distinct words each | 8.3 s | 44 and 1.1 s | 2.5 to 13 s | 306 MB |
| 3,000 files of 10 kB for a colleague, and two of one name with 300 MB each, 40 ms away | 8.5 s | 149 and 0.3 s | up to 3.6 s | 71 MB |

Opening or deleting one of the streams of 1.5 GB took about 25 s, since either reads all of its texts. `BenchmarkListing` took 13.0, 0.6, 1.5 and 2.1 s with an empty index and with 0, 10 and 1,000 new streams, against 12.2, 0.6, 1.1 and 2.2 s before, in one run each.
