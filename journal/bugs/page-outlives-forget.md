# A page could go on showing a forgotten conversation

Status: fixed

**Found by** reading the page's code.

**How it showed.** If `forget` and a new `send` both fell between two of the page's looks at its file, and either file was locked, the page kept its texts on show.

**Cause.** The page then sees only a file that it cannot open. A change of passphrase looks the same, and going blank would erase the draft of a user who has only run `lock`.

**Fix.** In the new phase `closed`, the page drops the conversation in both cases. The draft stays folded away until the file is seen to be gone or another's. It also warns of letters that were not saved.

**Test.** `TestThePageShowsNothingOfAFileThatItCanNoLongerOpen` was the expected failure. `TestADraftOutlastsANewPassphraseButNotForgetting` tries it in a browser.

**Cost.** Programs on the API meet one more phase.
