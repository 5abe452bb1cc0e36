# What a codename sends again of a half-sent letter arrives twice

Status: open

**Found by** the model that designed [codenames](../codename.md).

**How it shows.** A codename's program ends with a letter half sent. On its return the source writes all of it again, and the parts that had arrived come twice. The page's counts show how much had arrived.

**Cause.** The letter's key is random, and ends with the program.

**Considered, and not built.** A key that follows from the content, and from how often that has arrived whole, would finish a half-sent letter and still deliver a second "yes".
But a returning source has only its words and the content, so whoever learns the words could do the same, and so confirm for good that the source has sent a given document. Today the words show no letter.
A tag that follows from the content, by which reporters know the repeat, would leave it twice in the inbox, and give both to an unsealed service.

**Built, and taken out.** A letter with files left its key at the inbox as a *memo*, which was the hash of the first piece of an upload that never ends. A later letter with the same files and readers took that key, and the last receipt erased the memo.
That cost four round trips a letter, and let the words confirm a guess at an unfinished one for a week. It also [called a file saved that was not](borrowed-key-swallows-a-file.md), and [doubled a letter under one key](borrowed-key-doubles-a-letter.md).
Equal files do not show that two letters are one, so only the source can say that. The page would have to ask.

**Two histories.** The text and the first file of a letter arrive, and the reporter deletes that file. In one history the source returns to finish the letter, and in the other the reporter has asked for all of it again. The source gives the same parts in both, and only the second needs the file delivered.
A part that the inbox still holds could be left out in both. But to recognise it without the key, its name must follow from the words and the content, and then the words confirm a guess at it.

**Read again** by a model that wrote none of this. The pair holds only for a part that was deleted. For one that is still held it is a choice, so the entry stays among the wrong answers.

**What to do.** Send only the parts that the page's counts show to be missing. A caller of the API can repeat its letter under the same `key`.

**Test.** `TestKnownBugACodenameRepeatsAHalfSentLetter`
