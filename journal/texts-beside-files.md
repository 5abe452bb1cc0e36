# A text waits for no file

## The problem

A conversation moved its letters strictly in turn, both ways. A tester's chat waited 23 s for a text behind 50 MB, twenty photos took seven times as long in twenty letters as in one, and an app could not fetch one chosen file.
The limit for a text is one round trip, since files have circuits of their own. That for twenty letters is the one letter's time.

## The rule

Texts keep their order, and so do files. A file leaves after its letter's text, and a letter leaves the outbox only when it is whole.

**Sending.** A `Flush` sends the waiting texts as one row, and then all the letters' files as one transfer. Meanwhile it looks at the conversation's file every 20 ms, and sends new texts on a second line.
Each line has its own hold on the file, as two processes have, so keys, marks and losses needed no new rule. A refusal that concerns one letter stops neither the texts behind a file nor the files before a text.

**Receiving.** With `Into`, a file's reply is *postponed*. The state passes it, and the book notes that in the same write. The download runs beside the line, and the reply is handed over once, with its path.
Any later call finds a postponed reply among the untaken ones. If the inbox no longer has it, the note stays, since a restore can bring it back unnoticed. That costs each later `Receive` one short connection.

**Slight files keep their place.** The first files that a call meets go in order if they have at most 64 KiB, with each counted as 4 KiB or more. They cost what a long text does, and a program with only a small attachment sees no change.

| Other option, not built | Why not |
| --- | --- |
| Hand over the reply at once, and again as `Seen` with its path. | An app that follows the manual would store a file without a path. It can have this order by `Download`. |
| Let a text wait for a file for half a second. | The order would depend on the machine's load. |
| A `Flush` that returns for a text while an earlier file is under way. | Its nil would no longer mean that all is saved. `OnSaved` tells of the text. |
| One transfer for each letter, side by side. | An album would lose its order, and each photo would pay a handshake. |
| Add letters to a transfer that is running. | It has not shown their texts' marks, so after a restore a letter could pass for whole without its text. |

## Results

`bench/beside-files.sh` has relays of 60 Mbit/s and a round trip of 160 ms. It ran on three cores of a machine with a load of 30 to 60. Times are in seconds.

| Measure | Before, once | After, twice |
| --- | --- | --- |
| The page, a text behind 50 MB (0.2 alone) | 6.7 | 0.26, 0.25 |
| `send`, the same (0.41 alone) | 0.45 | 0.46, 0.51 |
| `replies --into`, the same | 12.5 | 0.31, 0.24 |
| The page, 20 photos of 300 kB in one letter | 1.8 | 1.83, 1.88 |
| In 20 letters | 17.1 | 2.20, 2.19 |
| In one letter with a caption | 2.3 | 1.82, 1.88 |
| In 20 letters with captions | 16.6 | 2.70, 2.63 |
| `replies --into`, 20 photos | 5.1 | 2.73, 2.56 |
| With captions | 11.4 | 2.67, 2.64 |
| 3 MB up, and down | 1.6, and 2.2 | 1.54 and 2.10, 1.67 and 2.01 |
| 50 MB up, and down | 8.7, and 15.6 (12.8 in another run) | 8.69 and 9.24, 9.01 and 9.14 |

Where the file fills the device's own line of 10 Mbit/s and 160 ms, a text took 0.34 s up and 0.14 s down (`BenchmarkATextBehindAFile`, means of two).

| Change, in the order made | What it gained by itself |
| --- | --- |
| Two lines for sending, and letters' files together | A text behind 50 MB from 6.7 to 0.25 s. Twenty letters from 17.1 to 2.5 s. |
| Postponed replies | A text behind 50 MB from 12.5 to 0.23 s. Twenty captioned photos from 11.4 to 3.2 s. |
| Files take the open line if it has all the marks, and wait up to a second while captions keep coming | Twenty letters from 2.5 to 2.2 s, and with captions from 2.7 to between 2.35 and 2.7 s. |
| The last two words to the inbox travel together | 3 MB down from 2.2 to 2.0 s. |
| The testnet's TCP reads ahead | 50 MB down from 12.7 to 9.2 s. |

## The slow download was mostly the testnet's

The rate was 4.5 MB/s at any distance. The testnet booked an exit's line only while the exit was in a read, so each of its pauses idled the line. A kernel goes on receiving.
Without the emulation of that one connection, the same programs took 9.4 s down and 8.6 s up. So **3.3 s of this gain are a mended measure, and not a faster product.**

Two first mends failed. Crediting the line's idle time since the last read gave 11.7 s, because other packets had moved the line's clock on. Reading ahead only after a read that outgrew its turn gave 12.6 s, because the exit's reads are just smaller than a turn.

## Where the rest goes

A trace of each step showed why two goals are still missed. These runs alternated, on three cores of a machine with a load of 65.

| Seconds | Before | After |
| --- | --- | --- |
| 3 MB up | 1.55 to 1.64 | 1.53 to 1.58 |
| 3 MB down | 2.04 to 2.05 | 1.97 to 2.08 |
| 20 photos down | 2.64 to 2.70 | 2.36 to 2.53 |
| 20 captioned photos in one letter | 1.88, 1.87 | 1.93, 1.80 |
| In 20 letters, with a `curl` for each | 2.57, 2.56 | 2.60, 2.51 |
| In 20 letters from one `curl` | 2.26, 2.26 | 2.23, 2.30 |

An album's last words to the inbox no longer wait for the word before them, which gains a round trip. A file no longer waits for the answer to its last note of progress. That took 30 to 120 ms in the traces, but the totals do not show it.
A burst also opens its letters' copies less often, which we estimate at 20 ms.

**Twenty captioned letters take 1.2 to 1.3 times one letter's time from one client, and 1.35 to 1.4 with twenty starts of `curl`.** The page queues a letter in 3 ms, and those starts take 500.
The files then begin one or two round trips after the last caption. To begin sooner, a running transfer would have to show the marks of later texts, which is a change to the protocol's rule for restores.

**A download of 3 MB takes 1.3 times an upload's time, against a goal of 1.1.** Of its 480 ms more, 230 tell the inbox that the file is taken, which must follow the handing over. That alone is more than the goal allows.
About 200 are [the exit's first window](short-transfers.md#the-exits-first-window), which protects slow lines. The inbox's last answer takes 60 ms longer than its distance, probably because the exit still sends it as bulk.

## Left

- A sealed file is opened on the goroutine that hands over texts, so [a text can wait for that](bugs/opening-a-file-delays-a-text.md).
- Three of about thirty captioned uploads took 2 s longer. The one that we traced stalled in mid-transfer. A drill pauses attachments for about that long, but we did not check whether one was held then.
