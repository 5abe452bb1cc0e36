# A file that was replaced during `send` went out as it was

Status: fixed

**Found by** a tester of the clients. `sed -i` while `send` waited for its text, or `cp -p` in mid-upload, gave "Saved" for the old version or for a mix.

**Cause.** Only the open file's size and time of modification were compared. The library's `AttachFile` compared nothing.

**Fix.** The package `steady` also checks that the path still names the file, and the time of its last change, which cannot be set back. The commands and `AttachFile` share it.
A file that is deleted or moved away is still sent, since it may be the only copy.

**Test.** `TestAFileIsReadOnlyWhileItIsAsItWasOpened`, and the tester's script.

**Cost.** One more `stat` for each chunk. A change of a file's permissions stops its upload too, which then resumes.
