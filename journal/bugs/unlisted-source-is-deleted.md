# A selected source was deleted after it had left the list

Status: fixed

**Found by** a model that tested the reporters' page in a browser.

**How it showed.** Alice selected all that were not taken. Bob took one and noted that it was real, so its row left her list. Her Delete removed it with his note.

**Cause.** The selection outlasted the rows, and a mark covered only tips.

**Fix.** A source that leaves the list leaves the selection, which is compared with the whole list again before the dialog opens. A mark covers the replies, notes and changes of hands too, and Delete first asks for new notes. The dialog names each source that is taken.

**Cost.** Deleting a source takes one more small call. The inbox has no conditional deletion, so a Take that is saved within the few round trips of a deletion is still not heeded.

**Tests.** `TestASourceThatLeavesTheListLeavesTheSelection`, `TestDeletingSparesWhatAColleagueHasDoneSince` and `TestANoteOfAColleagueWhomTheReporterHasYetToCheckIsNotLostInSilence`.
