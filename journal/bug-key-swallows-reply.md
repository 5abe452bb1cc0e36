# A different reply under a used key was confirmed and dropped

Status: partly fixed

**Found by** the testers of the service's API, of public bug reports and of the stores (the scripts service/04, reports/09 and stores/04).

**How it showed.** A corrected text under the key of a deleted reply got 200 and the old number. So did another file of the same name and size, and a key that differed only in an escape of half a surrogate pair.

**Cause.** A key's row held only a number. The content was compared with the held reply, if there was one, and a file only by name and size. The JSON decoder turns every lone surrogate into U+FFFD.

**Fix.** The row also holds a digest of the request. A posted file is hashed as it arrives, and a repeat is read to its end. A stored file goes by its origin: that hash, or the attachment's ID. Once it is deleted, it goes by the reference that named it.
A batch with a lone surrogate gets 400. Keys have a trail of their own, so replies without keys push none out (case 1 of service/15). `inbox reply --key` no longer says that a withdrawn reply waits.

**Tests.** `TestAKeyStandsForOneContentWhetherOrNotItsReplyIsHeld`, `TestRepliesWithoutKeysPushNoKeyOut`, `TestKeysThatWouldDecodeAlikeAreRefused`.

**Cost.** Store format 4, a hash of each keyed reply, and about 70 more bytes for each remembered key. The digest outlasts the reply. It is keyed with the key's text, which is not stored, so a guess at deleted content can be tested only with a guess at its key.
A key that an earlier release stored has no digest, so it is judged by its reply, for as long as that is held.

**Wrong guess.** Judging stored files by their reference alone fails after a restore, which gives an attachment a new cursor and reuses replies' numbers.

**Found by the fix's tester.** Under a key of faa8cd6 or fde07fa, another file of the same name and size was still confirmed and dropped, in both stores. The held file is now read and compared, and a stored file must be the very one that the reply shares (`TestAKeyOfFormat3RefusesAnotherFileOfTheSameNameAndSize`).

**Keys of earlier releases.** A stored file in another database is now read and compared too (`TestAKeyOfFormat3IsComparedWithAFileInAnyDatabase`).
A reply that is deleted after the upgrade leaves an outline: a digest of a text of up to 4 KiB, or else of the size and the name, since a deletion cannot read a whole file (`TestAKeyOfFormat3OutlastsItsReplyAsAnOutline`).
The outline is keyed with the key's digest, and its row moves to a hash of that, so the store alone still confirms no guess.

The tester of that fix withdrew a text of 5 kB after the upgrade, and a corrected one of the same size was confirmed and dropped. A deletion cannot read a whole file, but the upgrade can.
It now reads each long text and file that has a key, once, and the outline keeps a keyed digest (`TestAKeyOfFormat3RefusesOtherContentOfTheSameSizeOnceItsReplyIsDeleted`). The first start takes that much longer.
A stored file that is sent on under such a key is still judged by its name and size, unless the service posted it after the upgrade.

**Replies that an earlier release deleted unread** came to show as taken as soon as the source passed them. The upgrade now lists them as lacked (`TestAReplyThatAnEarlierReleaseDeletedUnreadIsNeverTaken`), for which it reads every stream and its waiting replies once.

**What stays, with no fix possible.** An earlier release kept nothing of a reply that it deleted. So "A was posted, and A comes again" and "A was posted, and B comes" leave the same rows (`TestKnownBugKeySwallowsReply`).
Refusing both was written and undone. Those releases promise that a repeat succeeds, the test of upgrades and the testers' check of them both failed, and a service such as the messenger would retry the refusal for ever.
Delivering both would double a reply, or bring back one that was withdrawn. So it counts as a repeat, as it did before the upgrade, and the log and `inbox reply` say so.
Likewise a reply that the source had passed before the upgrade looks the same whether it was deleted first or read first, and keeps the answer that its release gave.
