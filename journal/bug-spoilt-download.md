# A download that a power cut spoilt passed for whole

Status: partly fixed

**Found by** the project's own notes, and shown by the model that tested sources with the script sources/k8.

**Cause.** Once the inbox no longer has the file, only its length was left to go by, and a length can reach the disk before the content.

**Fix.** `DownloadFile`, and so the phone bindings, keep a hidden mark beside the file until its last sync. A marked file of full length is shortened by a byte, so it is fetched again or called removed.

**Test.** `TestADownloadThatWasNeverSyncedDoesNotPassForWhole`.

**Cost.** Two more syncs of the folder for each file.

**Tried or rejected.** `Download` to an app's own `Destination` has nowhere to keep a mark, and still goes by the length. A digest in the reply would close that, but changes the store and the wire.

`TestKnownBugSpoiltDownload` shows that case. To sync before writing the last byte would still leave that byte in doubt.
