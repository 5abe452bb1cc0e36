# What a codename sent again of a half-sent letter arrived twice

Status: fixed

**Found by** the model that designed [codenames](../codename.md).

**How it showed.** A codename's program ended with a letter half sent. On its return the source wrote all of it again, and the parts that had arrived came twice.

**Cause.** The letter's key is random, and ended with the program.

**Fix.** Before a letter with files leaves, its key goes to the inbox as a *memo*, which is erased before the last receipt is shown. A later letter with the same files and readers takes that key, so only what is missing arrives. A text that is retyped differently is new.
A memo is the hash of the first piece of an upload that never ends. The source chooses that hash and gets it back on request, so the inbox needed no change.

| Other option | Why not |
| --- | --- |
| A key that follows from the content, and from how often that has arrived whole | Whoever learns the words could confirm for good that the source has sent a given document. |
| A tag that follows from the content, by which reporters know the repeat | The inbox would still hold it twice, an unsealed service would get both, and a letter that is meant to come twice would not show as new. |
| One memo for each set of files | An expired upload leaves a record of its ID, which would confirm a guess at those files. So there are 16 slots. |

**Cost.** A codename's letter with files waits three more round trips before its text, and one before "Saved". Two of those may each need a new connection. For the seven days of a paused upload, whoever has the words can test guesses at an unfinished letter.

**Limits.** The parts come twice, as under any [new key](new-key-is-a-new-letter.md), once the memo is gone: after seven days, at an inbox that is short of room or of an earlier release, or after a reporter's Delete. So they do if the files or the reporters differ, and for one of two unfinished letters that share a slot.

**Test.** `TestACodenameFinishesAHalfSentLetter`. It replaces a test whose first letter had no file, and so could not be told from a whole one.
