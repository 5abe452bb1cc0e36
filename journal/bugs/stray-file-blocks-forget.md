# A stray file blocked Forget

Status: fixed

**Found by** the tester of the source's page, a model, in Chromium.

**How it showed.** With a `.DS_Store` among the saved files, Forget failed each time, and offered "Keep it" though the conversation was erased.

**Cause.** A folder that could not be removed counted as a failure.

**Fix.** The files in which file managers keep names and thumbnails are erased with the folder, since they describe the replies' files. If any other file is there, forgetting succeeds and names the folder. The dialog no longer offers to keep what is erased.

**Test.** `TestForgettingNamesTheUsersOwnFilesAndErasesAFileManagers` and `TestAForgettingThatFailsDoesNotOfferToKeepWhatIsErased` failed before. Two older tests had demanded the failure. They now demand success, and one the folder's name.

**Cost.** `forget` exits with 0 where it leaves the user's own files.
