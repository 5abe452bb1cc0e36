# The inbox saves each name once, and a loss is the difference of two lists

## The problem

Three known issues had one cause. The inbox forgot a text's name, so [two restores doubled a text](bugs/two-restores-double-a-text.md). A source could ask only about its last 128 items,
so it [doubted the rest](bugs/loss-casts-doubt-on-the-rest.md) and [warned needlessly](bugs/needless-warnings.md). [Last saves](last-saves.md) and tallies had each narrowed that doubt, and neither could end it.

## The rules

1. The inbox remembers the ID of every text while its stream lasts. A named text that comes again takes a place in the chain and gets a receipt, and the service is not given it.
2. Each receipt has a fingerprint, which the source appends to its ledger.
3. A source that meets an unknown mark fetches the inbox's list. What its ledger has and the list lacks is gone. That is told once, and counts again only after a new receipt.
4. A source whose marks cover more than its ledger has fetches the end of the list. So it can later name what another copy has sent.

The reckoning of doubt and the last saves are deleted. The recent list stays for replies, for programs of the sixth release, and for a converted conversation's first connection.

## Where the store keeps names

| Option | Cost for each text | Outcome |
| --- | --- | --- |
| The archive's tree of rows, as for replies' keys | One read for each level, and a rewrite of up to 1.5 kB | Not built again. An earlier trial paid 43 µs a message. |
| Pages in order, with a filter in the stream's record | No read until the filter fills, and then a scan of all pages | Not built. A send would cost more in an old conversation. |
| The last eight in the stream's record, and then a row each | Nothing for a stream's first eight. Then one small row, and one read if it has a name. | That read took 8.3 µs, since it misses at every level. |
| The same, with a filter of 128 bytes in the record | One small row. One text in ten needs the read at 200 texts, and half at 500. | Kept |

We had guessed that a read which finds nothing is cheap. In a profile of 500 streams with 200 named texts each, the filter took the commit goroutine from 17.6 to 9.8 µs a message.

These are seconds of the inbox's CPU for 80,000 messages, from `bench/inbox/cost.sh --streams 2000 --rate 20000 --for 4s`. The inbox and the load shared four cores of a busy machine, and each group ran alternately.
The later commits also lack the last saves, and have other work such as sealed marks.

| Commit | Messages | Three runs | Before names, in the same group |
| --- | --- | --- | --- |
| Names alone (b69555e9) | `--keyed` | 8.43, 8.14, 8.11 | 7.95, 7.89, 6.96 |
| Without the filter | no keys | 7.69, 7.46, 7.68 | the same |
| Without the filter | `--keyed` | 8.84, 7.72, 9.19 | the same |
| With the filter (4f6e8a12) | `--keyed` | 7.80, 8.13, 7.35 | 7.28, 7.34, 7.33 |

So a named text costs about 6 µs more than before, by the medians.

A fingerprint is the ID under one block of AES with `store.key`, so it needs no stored bytes and is the same in every copy of the store. A text counts for 48 bytes of `remembered`.
Comparing a ledger of 100,000 texts with its list takes 79 ms, and that list is 1.2 MB. An ordinary send reads no record of the ledger.

## Sealed files

The design had a new sealing replace an unfinished upload. Two runs of one letter would then evict each other for ever. So each sealing is an upload of its own, and the name applies as it finishes. An abandoned one gives way as any other does.
The archive knew old files by only 32 bits of their IDs, which was safe while their bytes were compared. A name is trusted without bytes, so retired files now have a row each.

## Upgrading

The store converts a stream when its source next sends or lists. An eager upgrade would have read every entry before serving, and one damaged table would have stopped it.
An old text is listed by its position, and also by its name if the store still held it. The ledger takes either for the same text. So a text that the sixth release saved is recognised in its repeat, whichever backup comes back.

We first meant to seed a converted ledger with the positions in the recent list. But inboxes upgrade first, and a new inbox lists an old program's texts by name alone. So a converted conversation goes by the inbox's answer to its recent list until it has had one list.

Where earlier releases stored too little, a loss calls those parts [unchecked](unchecked-after-an-upgrade.md).

## Tests

`TestEachLossIsExactAndNothingArrivesTwice` plays sends, repeats, backups, restores, forks and an upgrade against an oracle. Its first run found that a text which was told as lost by its number, and came back, was told a second time.
The fixtures of all six releases showed that a lost file's number went to the next file after an upgrade.

The tests of last saves and of doubt have gone with that code. Those that looked for a warning in a history now demand the exact numbers in it.
