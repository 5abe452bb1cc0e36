# A conversation that owns its storage

## The problem

To lose and repeat nothing on a `Stream`, an app had to follow four steps and three rules, one of which began "the state may have leapt". A new user found them too hard to follow safely.
The project followed them twice itself, in the commands and in the messenger, and the messenger got them wrong several times. The commands also needed a back door into the stream.

## What the type is built on

| Option | Against |
| --- | --- |
| A new engine with one stream, a background sender and a log of replies | It would be a third copy of the rules, or else the commands would lose what they promise: several at once on one file, and no text on the disk. |
| Give the commands an outbox, and drop their records of interrupted sends | It would delete about 600 lines. But an interrupted `send` would leave its text and files on a source's disk, and earlier releases' records must still be repeated. |
| **Move the commands' engine into the library, and put an outbox on it** | A conversation that both sends and listens has two connections. |

Only the last was built. The commands already knew how to repeat an interrupted send, if they were given the same text and files again. An outbox is what gives them again.
So `Send` keeps no copy and is repeated by its caller, `Queue` keeps one and `Flush` repeats it, and both run the same code.
Each call has its own hold on the file, as a process has, so goroutines need no rules of their own.

## What the outbox leaves on a disk

| Option | Against |
| --- | --- |
| Keep the paths of files | A file may change or go, a file that is dropped on a page has no path, and randomised ciphertext cannot be made twice. |
| Copy each letter under the conversation's secret | Whoever later gets the file can read any blocks that were freed, so gigabytes must be overwritten. |
| **Copy each letter under a key of its own, which only the conversation's file holds** | It takes the letter's size on the disk until it is saved. |

The copy is an age file, which can be read at any offset. Locking the conversation locks the keys, so a new passphrase rewrites no letter.
The update that ends a letter overwrites its key. A copy whose key was never stored, or is gone, is only swept away.

Replies are not stored at all. A handler is given each, and it counts as received once that has returned. The inbox can give them again.

## Being killed at any instant

Two gaps lie between an app and any outbox.

- The app may die after `Queue` and before it has noted that. A letter with a key is therefore known again, even once it is saved, by eight bytes of a digest.
  A digest of the key alone would silently drop another text under the same key. So it covers the content too, and a key that can be guessed lets the file's holder test guesses at the text.
- The app may die after a loss is stored and before it has told anyone. An error cannot close that gap, so `OnLoss` is required, and runs before the loss is stored.
  A loss also clears the known keys, before `OnLoss` runs, or the app could not send a lost letter again.

## What the commands' engine lacked

- It sent one text on one connection. `Flush` gives a row of texts their places in one update, sends them together, and keeps the connection for 20 s.
  Each text has its own place, since one place for the whole row would shift when a letter is cancelled.
- A command that waits for a reply does not notice the loss of what others have sent since it connected. The next command tells of it, but an app may listen for days.
  So `Receive` with `Follow` looks at the file once in each keep-alive, and connects anew if something was sent. The first design had missed this.

## What it costs

`go test ./cmd/lanternpost -run - -bench 'WaysIn/./(stream|conversation)'`, on three cores of a busy AMD EPYC. The conversation's times include its copy and its syncs, and the stream stores nothing.
The stream connects anew for each load, which takes about 20 ms here, so one that stays connected is quicker than the first row shows. Small loads are means of five or ten, and large ones the range of three.

| Load | Line | `Stream` up | `Conversation` up | `Stream` down | `Conversation` down |
| --- | --- | --- | --- | --- | --- |
| 200 bytes | 60 Mbit/s, no distance | 21 ms | 34 ms | 41 ms | 49 ms |
| 100 files of 20 kB | The same | 0.38 s | 0.45 s | 0.58 s | 0.55 s |
| 50 MB | The same | 7.5 to 7.6 s | 7.7 to 7.8 s | 7.6 to 7.7 s | 7.7 s |
| 200 bytes | 20 Mbit/s, 160 ms | 186 ms | 184 ms | 353 ms | 362 ms |
| 100 files of 20 kB | The same | 1.42 s | 1.78 s | 2.20 s | 2.21 s |

A letter with files waits for the inbox's answer before it uploads, as `send` does, and goes alone. So put many files in one letter.
`bench/many-files.sh` on the `fast` scenario did not change, in nine rounds each, run alternately. `send` took 0.87 to 0.94 s before and 0.88 to 0.93 s after, and `replies` 1.10 to 1.25 s and 1.11 to 1.24 s.

We had guessed that the code would shrink by 300 lines. It grew by 1,336, without tests. The commands lost 1,120, which mostly moved. The outbox, the public face and its binding for phones are new,
and the messenger's copy of the rules was only about 100 lines, of which it keeps 68 to finish an earlier release's outbox.

## Room that is left

[Sealing](sealed-tips.md) lies inside `Queue`, between the digest and the copy. The copy then holds the ciphertext, so that every try sends the same bytes, and a repeat is still known.
A page needs `Queue` for readers, `Outbox`, `Cancel`, the callbacks for progress and receipts, `Receive` with `All` and `Follow`, and `Forget`.
`Send` has no copy, so a command that seals must either queue its letter or keep its ciphertext in another way.

## What fault tests found

Three apps, `send` and the inbox were killed and paused for a minute, and random runs mixed cancels, late bytes, lost receipts and restores.

- **A place past the inbox's end is not dead.** The row that had it may still arrive, with its cancelled first text. Giving such places up delivered "1 2 3 2 3".
  A text now keeps them, and returns to one once the inbox has filled it. It [takes at most three](bugs/cancels-double-a-text.md), since without a limit there could be 125,000 records.
- **A killed update left its temporary file for good,** once with the keys of 206 letters that were since saved. Each update now erases those.
- **A repeat needed room for a second copy.** `Queue` now goes on hashing after the disk has failed, and fails only if the letter is new.
- **`Send` and `Queue` gave one keyed letter different IDs.** An unsealed copy now holds the key and its files' digests.
