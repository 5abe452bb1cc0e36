# Storing marks, and answering a recent list

**Problem.** Every saved message makes a mark, and a stream must know its last 4,096. That must not slow a small message, and no source may grow it without bound.

**Where marks are kept.** The newest are in the stream's record, which a message rewrites anyway, and each full page moves to a row of its own.
The table is for 200-byte messages, one to a commit, in a stream that already has 5,000, on the tests' database in memory. Each took 17 to 25 µs in every variant, so time did not tell them apart.

| Marks in a page | Rows written or deleted for a message | Bytes written | Counted for 4,096 marks |
| --- | --- | --- | --- |
| No marks | 4.25 | 655 | 0 |
| 8 | 4.50 | 754 | 96 KiB |
| **16** | 4.38 | 783 | 64 KiB |
| 32 | 4.31 | 845 | 48 KiB |

In PostgreSQL a key that was not announced costs the whole group a round trip, and replies can push a connection's mark out of the record. So a batch announces the page of any mark in the last quarter of its page.

**Which marks go.** Only a transaction in which a source with known marks sends or keeps something drops pages, at most 64 at once, since replies can add any number. It spares the marks of the last hello that showed any.
It also spares those that it shows itself, if it drops their page. Otherwise a lost answer after 4,096 replies would warn of a loss that never was.
Noting a hello's marks makes a write of a hello that needed none. A database that is full then gets the batch again without it, so that a source can still read.

**A gap is skipped with the next message,** not at the hello. An app that dies before it stores a loss is told again, and the inbox's last number is then still true. The stream's `lost` does not wait for that.

**A file's fingerprint has two halves.** A file that is sent again has another place in each copy of the store, so the store looks for it among the last 1,024.
One digest of the content would have each refused hello read 1,024 rows. The first half enciphers the attachment's ID, which the stream's trail has, so only rows that match are read.
The price is that an edit under the same key goes unnoticed in one of 2^32 cases.

**What counts as a claim of a loss.** An upload whose start had given up its room was answered like a loss, and counted. A nearly full store raised the alarm 92 times in one run with nothing lost.
Now only an unknown mark counts, at the refusal that tells the source what is gone. Counting *recall* too would count each transfer that meets one loss. A mark that is merely too old counts for nothing, since it comes from an old copy of a state.

**Tests.** `TestEveryLossIsToldAndNoneWithoutACause` passed 15,000 histories of about 60 steps. At its default size it caught each of nine faults that were planted in these rules, in three to five runs of five.
It leaves out replies and the old mark, which `loss_test.go` covers.
