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

## Room that is left

Sealing belongs inside `Queue`, between the digest and the copy. The copy then holds the ciphertext, so that every try sends the same bytes, and a repeat is still known.
A page needs `Queue` for readers, `Outbox`, `Cancel`, the callbacks for progress and receipts, `Receive` with `All` and `Follow`, and `Forget`.
