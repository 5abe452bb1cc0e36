# Replies go by ID, and the app settles a doubt

**The problem.** Four known issues came from numbering replies and guessing at repeats: [numbers went back](bugs/reply-numbers-go-back.md), [replies repeated](bugs/replies-repeat.md), [a returned file was not offered](bugs/returned-file-is-not-offered.md), and [an upgrade hid a reply](bugs/upgrade-hides-loss.md).
Each patch had added a case: claims, tokens, series and guessed numbers.

## The rule

A conversation keeps a *book*, which is a list that only grows. Each entry takes 17 bytes, and gives a reply a standing: listed, rejected, owed, missed or whole.
A call takes a turn, notes the standing as doubtful, runs the handler, and notes the standing again. A reply that is still doubtful when it next comes is put to the app's `Has`.

| Choice | Why |
| --- | --- |
| The turn lasts for one batch, and not for a whole call. | Otherwise an idle page or `replies --wait` would shut out every other command. |
| Word of a deletion has an ID of its own. | With one ID for both, an app that has stored the word answers `Has` with yes when a restore brings the reply back, and never gets the reply. |
| `Has` can say that it cannot tell. | A terminal must show a doubtful reply as such, and an app that answers no should get it as plainly new. |
| A handler's error clears the doubt, and after a failed `Commit` the app is asked at once. | Otherwise closing the page with an unread reply made that reply "perhaps shown before". |
| The stream gives the conversation every repeat. | Its own short list dropped a returned file before a follower could save it. |
| A sealed text is named by its signer and tag, and a sealed file by the part of the tag in its name. A rejected envelope keeps the inbox's ID. | A reply that is sealed again keeps its ID, and a forgery cannot take a reporter's. |
| A saved file's name has 16 digits of the ID, though people see 8. | Without a number, 10,000 files of one name would share 8 digits about once in a hundred folders, and one would pass for the other. |
| `HasFile` stays, against the design. | Without it, a file that a killed page had saved [is never received](bugs/saved-file-is-never-received.md), since the page saves files only when it is asked to. |

## Owed files

A call with a folder first asks only for the untaken replies, which the hello's `skip` selects, and saves the owed files among them.
It goes through all replies once for a file that is not there, since another copy of the conversation may have taken that file. The file is then *missed*, and costs one short connection in each later call with a folder.
We first meant to forget a missed file. But deleting a reply that the source has passed makes no mark, so a restore can bring the file back unnoticed.

## Earlier releases

Formats 5 and 6 become entries of the book, and keep the IDs that they had. Older states list few replies or none.
The first `Receive` learns the others' IDs from the inbox, and marks the untaken files as owed. If a restore comes before that, or the inbox has forgotten an ID, every unknown reply after a restore is doubtful for good, since any may be an old one that was posted again.

Any connection tells the inbox that the state's replies are kept. So a state from before there were marks says nothing of that, even in a `send`, until a `Receive` has handed over the untaken ones.

## Cost

A suspended command, or a page with an unread reply, holds up the other programs' new replies. Every app writes a `Has`.
A reply still takes two writes of the conversation's file. Each call reads the book, in 0.1 ms with 10 replies and 59 ms with 100,000 (`BenchmarkOpeningABook`).
