# A file whose upload was once removed arrived twice

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** The file was saved again if it was repeated after 1,024 later files, and had another `id` after a restore.

**Cause.** The source answered the removal with another resume key, from which the file's `id` follows. Each run relied on the inbox to refuse the first key again.

**Fix.** The source has the inbox forget the removal, and [begins again under the same key](../lasting-names.md).

**Cost.** Three more round trips for such an upload. An inbox of the seventh release cannot forget, so the source then goes on as before.

**Test.** `TestAFileKeepsItsIDThoughItsUploadWasRemoved`, `TestAFileThatWasSavedUnderALaterKeyArrivesOnce`
