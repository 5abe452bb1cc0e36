# Every letter has a key, and a send costs the same in an old conversation

## The problem

Without a key, a `send yes` that is killed as it exits and is run again looks exactly like two deliberate sends. Six releases guessed, with rounds, a wait of two seconds before each reply, end notes, recorded places, inherited uploads and files' identities.
[Each patch](bugs/send-repeats.md) left a case that doubled, and added [a needless warning](bugs/needless-warnings.md).

## The rule

The caller says which it is, by a key. A part's name follows from the key and its content, and the inbox saves each name once. So one loop sends every part at the stream's end, and starts again after a fork or a loss. It records nothing before a part leaves.

At a terminal, `send` draws the key, stores it, and erases it after "Saved" and before any wait for a reply. It asks only if it finds the key of a dead command. A digest of the text and the files' names picks the right one among several.

| Other option | Why not |
| --- | --- |
| Send through the outbox. | An interrupted letter would stay readable on disk, and the gap at the exit would stay. |
| Take the key from the environment. | One key that is set for good would swallow every second "yes". |
| Erase the key after `--wait`. | Every wait that the user stops would bring a question, although the user has seen "Saved". |

## What it costs

- A script must give `--key`, and an app a `Key`.
- A repeated text takes a place in the stream, so the next message's number skips one.
- A call cannot know what an earlier one has sent under its key. So once anything has left a conversation, only the inbox's own refusal gives `ErrRefused`.
- No record says which files have receipts. A letter of more than 1 MiB therefore first asks about all its files, and the answer for a finished one is its receipt. For 500 new files of 20 kB that takes 1.81 and 1.84 s, against 1.72 s twice without the questions. Without them, a repeat uploads every small file again (`TestARepeatDoesNotUploadItsSmallFilesAgain`).
- A reply no longer ends a send, so the envelopes of an abandoned sealed send stay until a send comes a week later.

`BenchmarkSealing` ran the sixth release and this one in turn, twice each.

| Letter | Sixth release | Now |
| --- | --- | --- |
| A text | 25.7, 25.4 ms | 25.8, 25.3 ms |
| A sealed text, whose envelope is no longer written | 28.6, 31.4 ms | 24.8, 24.5 ms |
| 50 files | 317, 323 ms | 310, 312 ms |
| 50 sealed files | 373, 374 ms | 355, 354 ms |

## What earlier releases left unfinished

The inbox need not know those parts by their present names. The plan was to send such a text in its recorded place first. That needs the old loop, and the old salt for good, with which the file's holder could test guesses.
So the letter works out the print that the text has in that place, and looks for it in the inbox's list. A file goes under its old resume key, with its old envelope. Only a digest of each print stays, under the new key, so a later repeat doubles nothing either.

A record without a key belongs to the user's "yes", to `--key` with its ID, or to the first letter with the same text and paths before any reply, as those releases promised. `TestWhatEachReleaseLeftUnfinishedArrivesOnce` runs on files and stores that all six have made, and all 24 of its cases fail without this.

A wrong guess: the list at first had such prints only for texts that the inbox had saved before its own upgrade. An old program can also send to an upgraded inbox, so the list now gives the last 1,024 places on request.

Any other letter that is like such a record [waits for its caller's word](unchecked-after-an-upgrade.md#the-rule-for-sends). A letter that an earlier release had finished [can be saved once more](bugs/old-letter-arrives-again.md).

## The file's lists

A conversation now keeps every item and every reply's ID. Encoding and parsing 100,000 items took 69 ms, and a send makes several changes. A second file would let a user copy half a conversation.
So the one file has a body, which few changes touch, and heads. A change appends a head, syncs, and then blanks the head before, which may hold a letter's key. The lists' new entries are in the head, so they are never behind the marks.
The file is written whole if the blanked heads are as large as the body, if 16 KiB of entries are new, after a crash, and if a backup is a hard link to it. Below 16 KiB there is no body, and the file is plain TOML as before.

| Items | One change, in memory | One change, on disk | A text, opened anew | A file, opened anew |
| --- | --- | --- | --- | --- |
| 0 or 1 | 0.45 ms | 2.4 ms | 29 ms | 50 ms |
| 100,000 | 0.54 ms | 1.7 ms | 26 ms | 51 ms |
| 1,000,000 | 1.05 ms | 2.6 ms | | |

Those are the means of `BenchmarkAddingAnItem` and `BenchmarkSendInALongConversation`, with the whole writes, on a busy machine. The file takes up to twice its lists' size, which was 2.7 MB at 100,000 items.
