# The seventh release took a newer conversation for a damaged one

Status: fixed

**Found by** the model that mended the names of letters.

**How it showed.** A source went back to the seventh release, which refused a sealed conversation for its unknown keys, and did not say that a later program had written it.

**Cause.** The file had gained fields for names, withheld losses and restores, and its version had stayed 7.

**Fix.** The file is written as version 8, which the seventh release names as later than its own. A file of version 7 opens as before, and changes its version with its first change.

**Cost.** The seventh release no longer opens an unsealed conversation that this one has changed either.

**Test.** `TestAChangedConversationOfTheSeventhReleaseShowsThatItIsNewer` and `TestWhatWasNamedByItsReadersArrivesOnce` run on files that the seventh release has written.
