# Leads about how a source sends and hears of losses

The testers, all models, left these without a script. "Read" means that only the code was looked at.

| Lead | Outcome |
| --- | --- |
| `Send` returns nil after a loss of its first parts. | [Fixed](bugs/send-succeeds-without-its-text.md). |
| A letter of which a part is saved is called refused. | [Fixed](bugs/saved-letter-is-called-refused.md). |
| `Queue` fails with its letter queued. | [Fixed](bugs/failed-queue-sends-its-letter.md). |
| A keyed `Send` gives two equal files one resume key. | [Fixed](bugs/keyed-files-arrive-twice.md). |
| A sealed letter runs out of resume keys. | [Fixed](bugs/sealed-letter-runs-out-of-uploads.md). |
| A repeat gives new numbers to files beyond the last 256. | [Fixed](bugs/saved-file-repeats-behind-others.md). |
| A blank passphrase locks the commands out. | [Fixed](bugs/passphrase-cannot-be-typed.md). |
| A phone gets a loss with nothing set. | [Fixed](bugs/phone-is-told-of-the-wrong-file.md). |
| A text in UTF-16 arrives as escapes. | [Fixed](bugs/utf16-is-shown-as-escapes.md). |
| The same `send` beside a living one is not warned. | [It is now](bugs/send-beside-itself-doubles-untold.md). |
| An old invitation leads back to a stolen key. | [The advice is fixed](bugs/old-invitation-leads-to-a-dropped-key.md). |
| A `send` whose conversation is forgotten blames its sealed copy, or leaves that behind. | [Fixed](bugs/send-outlives-forget.md). |
| A kill in `Erase` leaves an outbox without its copies. | The file now goes first. No test holds that order. |
| `Flush` fails if it cannot remove a saved letter's copy, and so blames the next letter. | It now goes on, and the next `Queue` tells of the copy. No test holds that. After an error of `OnSaved`, a saved letter may be first in the outbox, and the next `Flush` delivers it once. |
| An old copy says that an earlier run has "probably delivered" a text that never left. | It now says that this cannot be checked. |
| An old copy's outbox delivers a text again. | [Open](bugs/send-repeats.md#from-an-old-copy-of-the-outbox). |
| Many losses have needless doubt after restores that cross. | [Open](bugs/needless-warnings.md). |
| A file is called lost while the inbox has one of that name. | A random run of 1,036 commands across 12 restores had two. Both were second copies from a warned repeat, and the checker goes by name. |
| `NewReporters` changes a sealed letter's ID, so it is queued again. | Read, and kept. The new reporter gets it, and the others know the repeat by its labels. |
| `Queue` takes a keyed letter for saved although a restore has taken it. | Read, and kept. It works offline, and the next connection tells of the loss. |
| A file is sent as version 1, 2 and 1 again in repeats of one command, and version 2 looks final. | Read, and kept. The reporter has both, and the third is by design a repeat of the first. |
| `send --to FIRST-ADDRESS` is refused after an early release has followed a new key. | Read, and kept. That release stored no former address, so it cannot be told from another inbox's. |
| An old copy gives a new file a number that the newer copy has used. | Read, and kept. Each copy numbers its own receipts, and its losses name files by those numbers. |
| A restore stops the `send` of an upgraded source with doubt about another copy. | Not tried. |
| `send --wait` hides a late text. | [Fixed](bugs/stopped-wait-hides-a-late-text.md). |
| `inbox invite` replaces a web page. | [Fixed](bugs/invitation-replaces-a-page.md). |
| A loss calls a stopped `send --wait` unfinished. | Read, and kept. Its record lasts, and the advised repeat delivers it once. |
| `Forget` erases what lies beside a file that it cannot read. | Read, and not so. It refuses such a file before it erases anything. |
| A waiting send keeps trying the old key after another command's `--moved`. | [Fixed](bugs/waiting-letter-goes-to-the-old-key.md). |
| A loss leaves to the outbox a letter that is sealed for a dropped key. | Read, and kept. That `Flush` fails, and says to queue the letter again. |
| A phone doubts messages for files, and a part keeps the disk full. | [Both](bugs/phone-doubts-messages-for-files.md) are [fixed](bugs/part-keeps-the-disk-full.md). |
| `Sleep` during a letter's text is undone by its file. | Read, and kept. Any later transfer ends a sleep, as `Sleep` says, and nothing is lost. |
| A `Stream` that resends a lost message first is told "refused" of others that are held under their old numbers. | Read, and kept. `ErrRefused` speaks of that send alone, and keyed messages keep their `id`. |
| A power cut within `forget` can leave a half-blank file, which the next `forget` refuses. | Read, and kept. It cannot be told from another file, and the error says to delete it. |
| The page asks for a lost text that its outbox sends again. | [Fixed](bugs/page-asks-for-a-queued-text.md). |
| `--moved` leads back to a key that the stream has skipped. | [Fixed](bugs/moved-returns-to-a-skipped-key.md). |
| A Save that is pressed during an outage also saves later files. | Read, and kept. It saves all the files that the inbox has once it connects, and shows each as saved. |
| A queued text is stored twice after an old restore, a told loss and a newer restore. | Read. The loss gives it a new place under the same key, so both copies have one `id`. That is [open](bugs/send-repeats.md#from-an-old-copy-of-the-outbox). |
