# A search missed a long conversation's first tips, and other spellings

Status: fixed

**Found by** a model that tested a newsroom's work.

**How it showed.** After 17 pasted mails, a word of the first tip was not found. Nor were a file's name as macOS encodes it, or Greek and Turkish capitals.

**Cause.** The index kept the latest 256 KiB of a source's texts as they were, in lower case.

**Fix.** It keeps each source's distinct words, the tips' first, after Unicode's compatibility decomposition and case folding, and without accents. The page says how many sources a search has covered only in part.

**Cost.** A search no longer tells letters apart by their accents. Past 256 KiB of distinct words, a source's latest are still not searched.

**Tests.** `TestASearchFindsOldTextsAndOtherSpellings` and `TestASearchSaysWhenASourceHasTooManyWords`.

**Its kinds, tried again.** A word with a soft hyphen, a joiner, a mark of direction or a variation selector was still missed, as were Cherokee in its other case and Hebrew or Arabic with vowel marks. A search now drops what is invisible and those marks, and takes curly apostrophes and typeset hyphens for plain ones.
It also said nothing of a text that is longer than the 16 KiB which it covers, or of a source that is still being read. Both now count among those covered in part.
`TestEveryCharacterIsFoundInEachOfItsFormsAndCases`, `TestASearchIgnoresWhatAReaderWould` and `TestASearchSaysWhenATextIsLongerThanItCovers` fail without that.
