# Uploads under way erased the evidence of lost files

Status: fixed

**Found by** the model that tested the core, with the script core/01. After a restore during a `send` of 40 files, 4 to 7 were called saved and were gone.

**Cause.** A state names only its last file. An upload asked for the file that was last when it began, so the restored store took it, and its higher place then replaced the evidence. `Merge` did the same.

**Fix.** Each of an upload's hellos asks for the stream's present last file. An upload counts only once one commit has found both it and the state's last, which a progress frame on its own connection brings about. `Merge` keeps the other copy's last file as unchecked, and the next hello asks for it too. Fingerprints of the last 96 files show whether a count of lost ones is complete.

**Test.** `TestUploadsUnderWayHideNoLostFile`, `TestEveryFileThatWasCalledSavedIsThereOrToldLost` and `TestMergingStatesHidesNoLostFile`.

**Cost.** An upload that overlaps another takes up to about three more round trips. The hello has a new addition, which an older inbox skips, so only a new inbox checks merged states.

**Tried or rejected.** The review proposed storing a set of unconfirmed files for every upload. Checking before `Attach` returns needs no new frame, works with older inboxes, and keeps "the last N files" true.
