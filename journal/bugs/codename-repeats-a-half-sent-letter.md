# What a codename sends again of a half-sent letter arrives twice

Status: open

**Found by** the model that designed [codenames](../codename.md).

**How it shows.** A codename's program ends with a letter half sent. On its return the source writes all of it again, and the parts that had arrived come twice. The page's counts show how much had arrived.

**Cause.** The letter's key is random, and ends with the program.

**Considered, and not built.** A key that follows from the content, and from how often that has arrived whole, would finish a half-sent letter and still deliver a second "yes".
But a returning source has only its words and the content, so whoever learns the words could do the same, and so confirm for good that the source has sent a given document. Today the words show no letter.
Keeping the key at the inbox, sealed, until its letter is whole would limit that to unfinished letters. It needs a new kind of record in the store.

**Test.** `TestKnownBugACodenameRepeatsAHalfSentLetter`
