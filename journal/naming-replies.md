# Naming replies, and knowing which were taken

## The problem

A reply had only its number, and a restored store gives lost numbers out again. Tests showed six wrong answers from that and from the store's bounded memory.

- Forwarding "reply 1" after a restore sent one source's private file to another.
- A reply that was withdrawn unseen showed as received once a restore had brought it back.
- Old replies came again, since a source could recall only 32 series of them.
- Other content under the key of a reply that an earlier release had deleted was confirmed and dropped.
- A retry from over 1,024 keys back counted as new.
- After 1,024 runs of untaken replies, the oldest were joined, so 1,100 received texts counted as 1,024.

The first three were patched with a hash table of 4 MiB in the inbox's folder. It failed whenever the folder went back too, or its process was down. [The rules for restores](restores-by-series.md) replace it. This page has the choices that those leave open.

## IDs

A keyed reply's ID is an HMAC of its stream, key and content under `store.key`, so a repost has the same one in any copy of the store. A number counts only with an ID or a key.

The first draft took the ID from the request's digest alone. That is an HMAC keyed with the key's text, and HMAC pads its key with zeros, so the keys `a` and `a\0` would have shared an ID. The ID now covers a hash of the key too.

The tags of earlier releases start with 8 bytes that a whole series shares, and a short ref has only 4. So a ref has such a tag with its halves swapped. At first the service's `id` had too, and then differed from the app's.

Only a keyed file can come back under another number while a source still has to fetch it, so only those are in the index.

## Keys

No bounded store can recognise every old key, since a key is any text and has no order. Keeping all cost about 40 GB a day for a busy service, and a filter of fixed size fills up and then drops new replies. A serial gives keys an order, so one number stands for all that are forgotten. Keys without one are [now kept](bugs/old-key-doubles.md), in a quarter of that room.

A key from before format 4 has no digest of its request. Formats 4 and 5 read every such reply at the upgrade, kept an outline of it once it was deleted, and guessed "repeat" where nothing was left. The guess dropped replies. Such a key now gets `key_expired` as soon as its reply is gone, which loses nothing, and the outlines are deleted code.

## Runs of untaken replies

| Option | Result |
| --- | --- |
| One row, with the oldest runs joined | Wrong counts after 1,024 runs. |
| A row for each run | Exact, but finding a reply's run is a scan, which costs a round trip and does not see its own transaction's writes. Not built. |
| A row for each 1,024 replies, with their runs | Chosen. It is exact, each lookup is by key, and the old row serves as the first page with no rewriting. |

A run costs 16 bytes until its stream is forgotten. Listing a stream reads one row for each 1,024 of its replies. A replay steps over taken replies by these rows, so it does not read a long history.

## A file that an earlier release deleted

faa8cd6 and fde07fa deleted a trimmed file as soon as it was fetched, and left the same rows as for a reply that was withdrawn. If the upgrade came before the source's `Keep`, the file counted as never received.

No row tells the two apart, so no answer is right for both. The source's first hello after the upgrade narrows it: a reply that the source has not come to was not fetched. One that it has passed counts as taken if the old release could have deleted it by itself, which is what that release would have shown.
So a trimmed reply that was withdrawn, and passed without a `Keep` before the upgrade, also counts as taken. A file that was fetched and then withdrawn untrimmed in that gap does not.

Neither end can do better. Both deletions went through one function, the trail keeps no kind, and those releases' states list no downloads.
They also called every deleted reply up to `Kept` taken, and left no trace of which were not. So `taken` is exact only for what is deleted after the upgrade.

## What the tests found

A seeded history of posts, withdrawals, downloads, crashes and restores runs against the real store. Removing any one of the three marks that replies make fails it.

It failed at first on 1 seed of 200, and then on 3 of 3,000. Both times the test's source was less careful than the model's. It had skipped the hello of a download that fails, and so its mark, and it had given up a file that one copy of the store never had. A restore to a later backup then brings the file back, and nothing offers it again. We then took only `ErrRemoved` for final, [wrongly](restores.md#what-testers-found).
