# A copy of a state trusts only its own marks

## The problem

A source's state can be copied, and a store cannot tell the copies apart. Under [the rules for restores](restores.md), testers found two wrong answers.

- One copy took a reply. The store went back, an old copy took another under that number, and the store went forward. The old copy passed the first reply, since the store called it taken. That rule had been patched twice.
- One copy sent a file. An old copy connected, and so took a mark that covered the file. A restore took the file, and the old copy was told that nothing was gone, since its recent list lacked nothing. Messages had the same fault if the old copy only looked.

## Which replies a replay leaves out

No bounded state can both skip nothing and repeat nothing. A backup may be of any age, and its marks are random, so telling every ancestor from a rival takes some bits for each mark.

| Option | Result |
| --- | --- |
| Those that the store calls taken, limited by counts of replies and losses | This was the rule. Counts cannot name a branch. |
| Those before the first listed reply that the store lacks | Not built. The list has no withdrawn replies, and says nothing of a copy that has passed a loss. |
| None | Not built. Every small loss would repeat a long stream's whole history. |
| **Those that the state had passed by its base, if the store knows the base** | It needs no new question on the wire, and the store's count of losses goes. |
| The same, with older checkpoints at distances that double | Not built. It would shorten the replay after a loss of over a hundred items, but needs a longer hello and more than the state's 4 kB. |

The replies since the base come again, and the list drops them. A loss gives every group the inbox's mark, so the replay raises the groups' numbers as it passes each reply.
Otherwise a second restore would repeat those that had left the list. It stops at a withdrawn one, whose withdrawal may be later than that mark.

## What a mark covers

| Option | Result |
| --- | --- |
| Move the base to any mark that covers something unlisted | Not built. An app that resumes after a crash, and two commands side by side, hear of their own items before the receipts. Their next loss would be unsure, and repeat every reply. |
| Send the other copy's entries | Not built. It would be exact, but the source has no names or numbers for them. |
| **Send counts with the mark, and compare them with the list only at a loss** | A receipt that comes later closes the gap. Both ends reckon the counts from receipts, so a stream of messages sends no more than one frame of 28 bytes for each connection. |

Three things needed care.

- The last message's number is no count, since a stream skips lost numbers and another copy can fill them. So the store counts those that it skips.
- A file can have another place in another copy of the store, so a loss caps the listed places.
- Two connections can meet two copies of the store, and a listed file then hides an unlisted one of its number. A state that joins marks while something is unlisted stays in doubt until one store has known them all.

## Results and price

The model, with its check for old copies always on, held in four searches of 114,000 to 377,000 states, with two restores each. It fails in 8 steps if a replay trusts `taken`, and in 3 without the tally.
It has neither the raising of the groups' numbers nor the joining of marks, which only tests cover.

Any loss now sends up to 128 replies that the source drops. A loss that reaches the base sends all that the inbox holds, after the warning.
A state from an earlier release has an empty list, so its first losses can do that too. A send that was saved without a receipt, and never repeated, makes losses unsure for the next hundred or so items.

A copy has no trace of what another sent after its own last connection. Nor does deleting a taken reply make a mark, which would alarm every source whose replies are erased.
So a copy that is told of that deletion must [ask for a mark](bugs/old-copy-misses-restored-reply.md).

## A warning that the black-box check called false

`blackbox run --seed 65002 --restores 8 --for 90s` reported sources that were warned of earlier messages after a loss of under 64 items. Our first guess was the counts above.
Two more runs gave three cases, all with an older cause. The source went back to an old disk, met a fork, and leapt over one to seven messages that its other copy had sent. A restore then took those very messages.
A leap moves the base to the present marks, so the store lacked the base. The state had no receipt for what was gone, which is when the manual says that it warns. In all three, the range that it named was in fact the whole loss.

The check now allows the warning if the first loss after a fork names a message that the state leapt over, and the store may lack that message. It allows nothing for other items without a receipt, since no record has shown that case.
