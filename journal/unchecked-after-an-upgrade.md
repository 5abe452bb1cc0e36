# What an earlier release cannot match is unchecked, and is never sent again unasked

## The problem

[Exact losses](names-and-lists.md) and [keyed letters](keys-for-letters.md) both need names that earlier releases did not keep. Their first versions guessed there, and their builders listed the wrong answers.
A rival copy of the store could hide a loss beyond the last 128 items, of which the sixth release had warned. A text could be called lost that the inbox held. And a script's repeat could double.

## The rule for losses

An old part counts as saved only if the store proves that, and as lost only if the store shows nothing else that could be it. All the rest is told once as *unchecked*.

| Case | Answer |
| --- | --- |
| The store knows the state's base, or has a later text in its very place. Texts are chained, so that proves all before it. | Saved |
| Only the number is known, and the store has something under it. | Unchecked |
| The store lacks it, but has a stranger, and one of the two has no lasting name. A stranger is an entry that the source has never seen, was told is gone, or cannot prove to be its own. | Unchecked |
| Only the number is known, and the earlier release had passed a loss without keeping what that took. | Unchecked |
| The state had passed a loss, and its marks cover more than it has receipts for. | Unchecked |
| It may be a file that the fifth release's outbox sends again. | Unchecked |
| The store lacks it otherwise. | Lost |

| Other option | Why not |
| --- | --- |
| Call all that is doubtful lost. | One deep restore would then call a whole conversation lost, and much of it would arrive twice. |
| Let every stranger cast doubt. | A file that is lost beside an old one of another print would be unchecked, although an unsealed file keeps its print. |
| Take a text in an unproven place for the source's own. | An ordinary restore would name more as lost to a state of the first four releases, but [that can be false](bugs/upgrade-hides-loss.md). |

A wrong guess: we took the third and fourth releases to have kept no trace of a loss. Their states count losses, and the conversion had skipped that field. It cannot go into the state, which has no place to store it, so the ledger keeps it.

**Cost.** `Loss` has two more lists, which are empty in a conversation that this release began. An app that reads only the first two misses them, but the error's text has all four.

## The rule for sends

A letter that is like an unfinished send of an earlier release, and is not surely its repeat, gets `ErrEarlierSend`. Like means the same text, or without a text a file of the same name. The first release's lone text counts as unfinished if the inbox has its words in its place.
The caller's word is a key. The one that the error names finishes the old send, and any other makes a new letter.

The error first went away after one try, as for a text whose place the inbox had forgotten. But scripts try again by themselves, so that was no word at all. The record now keeps a digest of the key that it has stopped.
To stop every such letter until the record is settled would instead refuse each later "yes".

**Cost.** A script whose new letter has an abandoned send's words is stopped once. While the inbox has an unexplained text of the first release, each `Send` fetches the list.
A letter that an earlier release had finished [leaves no hint](bugs/old-letter-arrives-again.md).

## Tests

The releases' own programs made the fixtures of `TestARivalStoreHidesNoLossFromAnEarlierRelease`, `TestARepeatOfANamelessTextIsNotCalledLost` and `TestAScriptRepeatsNoEarlierSendWithoutItsCallersWord`.
The last one's first run showed that the second and third releases' records took a moved letter's text for a repeat, and its files for new.
The black box, whose sources come back without a ledger, then found a silent loss in what only a state's marks covered (`TestAConvertedStateIsToldOfWhatOnlyItsMarksCover`).
`TestEachLossIsExactAndNothingArrivesTwice` now also demands that no text which the inbox holds is called lost.
