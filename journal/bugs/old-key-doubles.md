# A very old retry was delivered again

Status: fixed

**Found by** the review of what the project had admitted.

**How it showed.** A service repeated a keyed reply without a `serial`, after the reply was deleted and its stream had had 4,096 later keys. The source got it again, under its first ID. A busy stream has that many in seconds.
A file that a source sent again after 1,024 others likewise arrived again.

**Cause.** The store forgot old keys, and a forgotten key looks like a new one.

**Fix.** A key without a serial, and a finished upload, are not forgotten while their stream lasts. As they leave their trails, they go to the stream's archive, in 32 bytes each and up to 48 in a row.
An old file that is still held keeps its whole record, so that a repeat can mend it if it is damaged. The archive is a table of its own, so the store's format stays.

**Found by the tester of that fix,** a model. An old file that was repeated became recent for its source, and the next restore called it lost, since the store looked only in its trail. It now finds a fingerprint in the archive too (`TestAnOldFileThatWasRepeatedIsNotCalledLost`).

**Not taken.** [No bounded store can recognise every old key](../naming-replies.md#keys), so one of three things had to give: the bound, the answer, or taking new keys. To refuse keys without a serial after 4,096 would stop services that follow the manual.
To forget only when space is short would bring the bug back for just the busy services that meet it. To keep each key's own row would take four times the room.

**Tests.** `TestNoKeyIsTakenTwiceHoweverOld`, `TestAStreamsFirstKeyAndFileAreRecognisedAfterAnyNumberOfOthers` and `TestAnOldFileThatIsHeldIsSavedAgainOnlyIfItIsDamaged`.

**Cost.** What a stream leaves is no longer bounded by 800 kB, but only by the store's capacity: about 40 MB for each million old keys or files, until the stream expires. Serials avoid that for keys.
A stream that has an archive reads a few more rows for each key or file, which on PostgreSQL are round trips, shared by a batch. What an earlier release has forgotten stays forgotten.
An old repeat that sends on a stored file gets `key_expired` once that file is deleted.
