# A page in place of the terminal

A source had to learn four commands, and a program in another language had to start one for each letter. `lanternpost open` serves a `Conversation` on loopback.
The options below were weighed and not built.

## Getting the token to the browser

| Option | Outcome |
| --- | --- |
| The token in the URL | It is in the browser's arguments, which other users can read, and in its history. |
| A ticket that works once, in the URL | Another user can still read it, and be first. |
| That ticket in a private file, whose name the browser gets | Chosen. The file is in the home folder, since confined browsers see neither the temporary folder nor hidden ones. |
| A cookie, to survive a reload | Cookies ignore ports, so any user's server on loopback could get it. The token is in `sessionStorage`, and is worthless once the program ends. |

## What is told only once

A conversation tells a reply or a loss once, and expects the app to store it. The server may run with no tab open, so its memory does not count.
A transcript on disk would need locking and erasing of its own, and would hold what `send` takes care not to keep. So the server stores nothing, and holds back its answer.
`Commit` waits until a visible tab has the reply. `OnLoss` fails until the user has confirmed that same loss. It cannot wait, since it holds a turn that other calls need.
The price is that a new start does not show what the source sent earlier.

Replies' files go to a folder, since a browser's download would put their names in its history. They are fetched only on request, since no passphrase covers them.

`Queue` needs all names first, and then reads the files in order. So a letter's JSON leads its form, and each file streams from the request into the encrypted copy.

The first version chose "All the reporters" by default. A screenshot taken after a reload showed an answer to one reporter about to go to all, so there is no default now.

## Beside the commands

The first version took its own callbacks for all that happens to the conversation. A tester, a model, showed on the real programs that this was wrong.
A letter that was missing from the outbox passed for saved, so 591 of 647 calls that raced with a cancel got status 200 from an inbox that was switched off.
A letter also stayed "Saved" once `replies` had taken the news of its loss, and a page that had sent nothing fetched no reply to a `send`.

The server now reads the conversation's file each second, and at each look at the outbox. Without a receipt of its own, it calls a letter saved only if the file does.
The file counts losses but does not keep what they took, so after another program's loss the saved letters become unsure. Opening a locked conversation derives its key twice for this.

A file that the page can no longer open may have a new passphrase, or be a locked conversation that has followed a forgotten one. The page cannot tell which, and at first kept its texts on show.
It now drops them in both cases. The draft stays folded away, for a user who has only run `lock`, until the file is seen to be gone or another's.

## Time to the receipt

These are the means of three alternating runs of `BenchmarkReceipt` in `internal/page`, for sealed letters through `lanterntest`'s relays. Each run has 100 texts, and 3 of each other letter.
They ran on three cores of an AMD EPYC whose load average was 80 to 170, so only the two sides of one run can be compared.

| Letter | `Queue` and `Flush` | The API |
| --- | --- | --- |
| 200 bytes | 676, 24, 90 ms | 288, 27, 88 ms |
| 50 files of 20 kB | 1.62, 0.46, 0.81 s | 1.20, 0.40, 0.78 s |
| 100 MB | 15.8, 15.5, 17.2 s | 15.8, 15.9, 16.0 s |

The API's cost is below that noise. It is not measured on a quiet machine or a faster line.
Chromium put a file of 500 MB in the outbox in 6.4 s, while the memory that the server's process had from the system went from 37 to 46 MiB.
