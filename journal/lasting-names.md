# A letter's name and outcome depend on nothing that changes

Testers, who were models, doubled letters by changing the reporters or removing an upload, and had losses told wrongly or never. Each time a name or an outcome had depended on something that can change between two tries.
No option below was timed. The costs are counts of round trips.

## Names

A part is now named by its letter's key, its content, and the reporter whom the letter is for. The difficulty was what the seventh release had sent under names that include the readers.

| Option | Outcome |
| --- | --- |
| Freeze the list of readers in the conversation's file | Kept as the default for a file that the earlier release has used, since a part may still be on its way under that name. It is not enough: a codename has no file, and two copies can freeze different lists. |
| Count dropped keys in the name | A revocation would still bring a deleted tip back. |
| Send the earlier names along, and have the inbox check each | It adds no round trip, but changes the rule of exactly once on the inbox's busiest path. |
| **Ask the inbox which print a name has** | Chosen. A print follows from the name and the inbox's key alone, so the store does no work, and the source's ledger says whether it has had the part. |

The source tries the last list that the earlier release knew, the present one, and each list within one change of the first. A letter of that release from two or more changes before the upgrade can still arrive again.
A conversation that this release has begun never asks. A returning codename always does, since nothing shows which release it has used. If the inbox is too old to answer, a codename uses the earlier names in every visit.
The question lets whoever has a conversation and a letter's key test a guess at the letter, as sending it does already.

No change of reporters makes a letter new. A tester revoked the only reporter in mid-letter: the advised repeat was called saved, and nobody could open its text.
For a while the name therefore changed once all the first reporters were gone. But then a tip that had been read and deleted came back under its key, and the promise had to be narrowed. So the advice has changed instead: such a letter takes a new key.

For a removed upload, we first meant to give unsealed files an identity, as sealed ones have. That would have changed the `id` of every file that a restore takes, and dropped the check that the saved bytes are the file's.
So the inbox now forgets a removal when it is asked to, and the upload begins again under its first key.

## What a loss leaves out

A loss leaves out what is about to be sent again. The same question finds those parts without any receipt. The ledger keeps them as withheld, and the file notes the letters that are to bring them.
Once such a letter has ended, the next call asks the inbox, since the part may have arrived without its receipt, and tells what is still gone.

A command stops at a loss, so it would not bring its own letter. Leaving that out only made the next command stop again, so a command's loss names it.

## Readers

A letter waited in a dead circuit for minutes, and left before the masthead could come back the other way. Checking only before each write would not have helped, since the write was early.
So a letter first waits for an answer of the inbox, unless one is under a second old. After a minute without any, the call takes back what its circuits hold and begins again.
What a dead line still delivers within that minute [is refused by the inbox](bugs/letter-leaves-for-a-revoked-key.md), if that has a later masthead.
