# What deleting leaves

**Problem.** At `faa8cd6` the rows of a deleted message were gone, but other things were not. Pebble's manifest kept the first and last key of every table, and keys held times, sizes and stream IDs.
PostgreSQL's log kept the text. Each forwarded message also left three rows, about 500 bytes, that nothing counted or ever removed.

## Pebble's manifest

| Option | Verdict |
| --- | --- |
| Keys without meaning | Kept. Streams go by an enciphered alias, bodies by a random ID, and timers are gone. But it is not enough: the manifest also has each table's size and time, and whoever has the store has the aliases' key. |
| A small `MaxManifestFileSize` | Pebble still waits for as many edits as there are tables, so a large, quiet store would keep its manifest for long. |
| Open the database anew after each reclaim, and delete the old manifests | Kept. Commits paused for 7 to 38 ms at 2,000 messages a second, once in 10 s. It also empties the block cache. |

Without timers, a sweep walks 2,048 rows of each table, and more while it finds things due. So in a very large store a reply can outlast its retention by hours.

## PostgreSQL's log

Every value is sealed with XChaCha20-Poly1305, bound to its key. AES-GCM with random nonces allows 2^32 values, which a busy service writes in half a day.

A new random key would have had to be copied to every machine of an existing inbox, in the middle of its upgrade. So the key is derived from the identity, which they all have, and `rotate-key` saves it before it deletes that.
That key never changes, and at first it sealed the rows itself. A deleted row stays in the table's file until its space is used again, so nothing bounded what someone with both could read.

| Option | Verdict |
| --- | --- |
| `vacuum full` on a schedule | It stops the inbox for as long as the copy takes. |
| Random keys for the rows, stored under the fixed one and replaced daily | Kept. Their table is tiny, so it can be written anew. The price is that every row is rewritten once a day. |

The old key is then only in the servers' logs. With `wal_recycle = off`, and checkpoints and `archive_timeout` at 30 s, a deleted row's bytes were in the logs of a primary and its standby after 30 s, in the standby's after 60, and in no file after 90.
The roster of stream IDs stays in the clear, because the API lists streams in their order.

## What recognises a retry

| Option | Verdict |
| --- | --- |
| Keep all for the stream's life | 40 GB a day at 80 million messages, and a stream in use no longer expires. |
| Keep it for some days | That needs a time beside each hash, which dates what was deleted. |
| Keep each stream's last 1,024 | Kept. A source never has more than that without a receipt. A stream of chat ends at about 200 kB, and the status counts it. |

A message that is older than that can be called neither saved nor refused, so it gets a code of its own, whose outcome is unknown. A reply's key also lasts while the reply is held: a service that repeats a few pages
after a crash can have sent one busy stream more than 1,024.

## What a stream leaves

With 4,096 reply keys, a stream without files leaves at most about 800 kB. Beside each key is a digest of its reply, so someone who has the store and guesses the key can test a guess at the content. A random key or a message's `id` prevents that.
Once a stream has been expired for a week and holds nothing, only its ID is left, for ten years.
