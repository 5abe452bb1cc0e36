# A download that a power cut spoilt passed for whole

Status: fixed

**Found by** the project's own notes, and shown by the model that tested sources with the script sources/k8.

**Cause.** Once the inbox no longer has the file, only its length was left to go by, and a length can reach the disk before the content.

**Fix.** A length confirms nothing. The inbox already kept a digest of each posted file, and now sends it with the reply, in a frame that older sources skip. It travels in `File.ID`.
If the file is gone, `Download` compares a destination of full length with that digest. Where it cannot, it returns `ErrUnchecked`, which is neither success nor `ErrRemoved`, so the app keeps its copy.
`DownloadFile`, and so the phone bindings, need no digest. They keep a hidden mark beside the file until its last sync. A marked file of full length is shortened by a byte, so it is fetched again or called removed.

**Tests.** `TestADownloadOfAFileThatIsGoneConfirmsOnlyWhatItHasChecked`, `TestADownloadThatWasNeverSyncedDoesNotPassForWhole` and `TestAFileIsOfferedWithItsDigestOrWithNone`.

**Cost.** A frame of 44 bytes, one flag in the store, and two more syncs of the folder for each file. A repeated `Download` of a whole file that is gone used to return nil. It now returns `ErrUnchecked` if the destination cannot be read,
or if the file is a source's attachment or from an earlier release.

**Tried or rejected.** To sync before writing the last byte would still leave that byte in doubt. The inbox's word that the file was taken may be about another destination.
A digest in the reply's position needs no frame, but outlasts the file in the store, and would confirm a guess at it.

**A wrong start.** The tester of the clients, a model, showed with the example messenger that a download went on from another file's start, confirmed the mix, and so let the inbox delete the good copy. The digest was compared only once the inbox no longer had the file.
A download that skipped anything now compares it before it writes its last piece, so that no kill leaves a wrong file that looks finished, and starts again from the first if it differs. All three cases of `TestADownloadThatWentOnFromAWrongStartFetchesItAgain` fail without that.
It costs one reading of a resumed file. If the second attempt is interrupted, the next begins it anew. A destination that cannot be read, or a file without a digest, is still taken on the caller's word.
