# The source's commands and the library's defaults

## When a new conversation may be erased

**Problem.** A mistyped address leaves a conversation file that refuses the right one, so `send` erased it after a wrong key. But an exit can pass early data on to the inbox
and then fake that key. A review showed a saved message whose source had lost the only way to read the replies.

| Option | Against |
| --- | --- |
| Never erase, and let an unanswered conversation take any new address | If the first address was right, another inbox is then shown the same stream |
| **Erase only if every part was refused, and let an unanswered conversation take a new host under the same key** | After a wrong key whose outcome is unknown, the source must run `forget` |

Only the second was built. A mistyped key has no prekey, so nothing leaves early and the message is refused. A mistyped host under the right key is the same inbox.

## When a send counts as finished

**Problem.** Whoever runs `send` knows only its exit status. It dropped its records with a durable write, which ends several syncs before the exit, and with `--wait` it did so before it waited.
A send that was killed in that time and run again delivered twice.

| Option | Against |
| --- | --- |
| Take the same words soon after a finished send for a repeat | A source's second "yes" would be lost. |
| Keep the records in the file, and mark the end apart | Whoever has the file could always test guesses at the last text. |
| **Move the records to a sealed note, whose removal is the last act** | The note's freed block is not overwritten. No program can remove a file and exit in one step. |

Only the last was built. `go test ./cmd/lanternpost -v -run KillsAround -kills 600` kills each send within 20 ms of its "Saved". Of those that had not yet exited, 33 of 401 were delivered twice before, and 1 of 302 now.
That is a gap of about 30 µs. A first version, which closed the note before it removed it and had a lock file of its own, left 5 of 239 on a busier machine.

Stopping `send --wait` is common, and leaves a note. So reading a reply ends the notes of stopped commands, and the same words are new again after that.

## Arguments

The parser passed every string through JSON, which turns a byte that is not UTF-8 into U+FFFD, and struck out `..` without following links. Taking every argument as bytes would
only have moved the change to the TOML files and HTTP calls behind some of them. So paths and message texts are exact, and all other text is refused unless it is UTF-8.

## Overwriting earlier versions

Writing a conversation in place would need a journal of its own to survive a crash. It is still replaced by a rename, and the old file is then overwritten through a descriptor that was kept open.
That costs one more sync, about 2 ms here. Two dangers showed only on a second look: a reader that had opened the old file would read zeros, so readers now check that they read the current one,
and a backup made of hard links would be destroyed, so a file that still has a name is spared.

## Many small files

`bench/many-files.sh --scenario $PWD/lab/testnet/testdata/fast` moves 200 files of 20 kB, with 5 ms between hosts. These are three rounds each on a busy 32-core AMD EPYC.
The last two rows had four cores to themselves, and the first did not.

| Files at once | `send` | `replies --into` |
| --- | --- | --- |
| 1, with three writes of the conversation for each (faa8cd6) | 20 to 22 s | 28 to 31 s |
| 16, with shared writes | 1.5 to 1.7 s | 2.1 to 2.4 s |
| **32** | 1.1 to 1.5 s | 1.5 to 2.2 s |

On the default testnet, whose relays are slow and far apart, 16 at once took 5.6 to 5.8 s and 6.2 to 7.5 s, against 67 s and 87 s.
Files that travel together arrive in any order. Keeping the order would cost a round trip for each, which is the whole problem, so only a send of up to eight files keeps it.

## A default state folder

An app that named no folder drew a new entry at every start. Refusing to start without one would have broken every such app, and a warning would have changed nothing.
The default is now the folder that the commands use. Where there is no home folder, `New` fails rather than fall back to memory without a word.

## Ways in

`go test ./cmd/lanternpost -run - -bench WaysIn`, on four cores of that machine, with relays of 60 Mbit/s and no distance:

| | Library | SOCKS5 | `send` |
| --- | --- | --- | --- |
| 200 bytes on a new circuit | 17 to 18 ms | 20 to 21 ms | 69 to 93 ms |
| 50 MB | 7.6 to 8.6 s | 7.7 s | 8.0 to 8.8 s |

The only gap is the command's start. About 40 ms pass before `main`, in the set-up of packages, and most of the rest is syncs. One write with two syncs was needless, and is gone.
The guess was that `testnet` and `sim` made the start slow, but their packages take 0.3 ms of it, and the authorities' engine 11 ms. Only a separate program for sources would close the gap.
`testnet` and `sim` stay in the one program, since `go install ./cmd/lanternpost` must give every documented command.

## A phone's radio

`go test . -v -run WakeUpsAnHour -listen 10m -timeout 0` counts each packet that follows 5 s of quiet. The last release woke a phone 153 times an hour, asleep or not.

| Design | Wake-ups an hour |
| --- | --- |
| Asleep, with streams disconnected | One, when the idle link ended two minutes later |
| **Asleep, with links and tunnels closed too** | 0 in 20 minutes, on UDP and on TLS |
| Idle, with a keep-alive of 100 s and the lease renewed after 60 s of quiet | 48 to 65 |
| **The same, with the lease renewed only when no heartbeat has come** | 36 on UDP, and 42 on TLS |
| Idle, at the default of 25 s | 142 to 147 |

The default stays at 25 s. Behind a NAT that forgets a port in 30 s, a longer one would hold every reply until the next heartbeat, while the user is looking at the screen.
An app in the background can sleep, or choose 100 s. TCP's own keep-alives, every 15 s from both ends of a tunnel, were found by reading, since this count cannot see them.

## A path that is given as the text

**Problem.** `send --file a.pdf b.pdf` was refused only if `b.pdf` existed. With a slip in it, the path went to the newsroom as the message, with the source's login name, and the command reported success.

| Option | Against |
| --- | --- |
| Refuse any text argument beside `--file` | It breaks a documented form, and misses `send ./budgte.pdf`. |
| Ask | Scripts cannot answer, and people answer yes. |
| **Refuse what has the shape of a path, or is one slip from a file nearby** | It is a guess, so a few real texts, such as "see report.pdf" beside another file, must come on standard input. |

Only the last was built. A wrong refusal costs one command, and a path that was sent cannot be called back. A bare word that is far from every file's name still goes as text, and shows no folder.

## Telling a source what to send again

**Problem.** A loss named "messages 2 to 3", and `send` had never shown a number.

| Option | Against |
| --- | --- |
| Keep each text, or its start, size or time | A seized conversation file would show them. |
| Show the inbox's numbers | It uses a file's or a reply's number again after a restore. |
| **Number files and replies in the conversation, by their fingerprints, and count from the end where that is true** | A source still needs its own copy of what it sent. |

Marks also report a restore that took only a reply, which was mostly unseen before. To fail each such command would teach sources to ignore the error, so one that took nothing of theirs only warns.

A command that meets a loss never reports it from its own state, which lacks what other commands have done. It asks again with the file's state, at the cost of one more connection for each loss.
That replaced three paths, one for each way in which its state could differ.

## Output for programs

Two replies printed alike, the byte 0xd6 and the four characters of its escape. Backslashes are now doubled. Tabs and line endings are still shown as a reader expects them, so `--json` gives the exact bytes.
It escapes the same characters as the plain output, since JSON is often read in a terminal too.

## Many commands at once

Commands that run side by side each add a mark to the file, and a state with no room left for marks tells of a loss. A test of 40 processes did not show that, since their files shared transactions, and so marks.
With 34 files saved one after another it did (`TestMoreCommandsThanAStateHasMarksTellOfNoLoss`). A limit on commands would have made them wait for each other's uploads.
So the command that stores the eighth mark connects once more while the others wait, and the inbox replaces them all by one.
