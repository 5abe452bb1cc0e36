# A letter that an earlier release has finished can be saved once more

Status: open

**How it shows.** The fifth or sixth release finishes a letter under a key, and this release is given the same letter and key. The inbox saves a sealed letter once more. It does the same with an unsealed text that the service had deleted before the inbox's upgrade (`TestKnownBugOldLetterArrivesAgain`).
A reporter is shown the sealed letter once, and the unsealed text has its first `id`, which is all that those releases promised (`TestAFinishedLetterOfAnEarlierReleaseIsKnownToItsReaders`).

**Cause.** Those releases named a sealed part after its random envelope, and their inboxes forgot a text's name with the text. A finished `send` left no record at the source.

**What no program can tell.** In one history the sixth release seals "yes" under the key A, and in the other under B. The service deletes it. Only hashes of a random envelope differ, and nobody has that any more.
A send of "yes" under A must then deliver nothing in the first history, and must deliver in the second. The same holds for an unsealed text that 1,024 others have followed.

**Found by** the model that built [keys for letters](../keys-for-letters.md).

**Refused, though not impossible.** For an unsealed text among the last 1,024, the inbox still has the hashes of its place and of the one before. The first is an HMAC of the name, the second hash and the text, under the source's secret.
So the inbox has the hashes without the secret, and the source has the secret without the hashes. Each program alone sees the same in both histories. There are two ways to join them, and each breaks a promise.

| Option | Why not |
| --- | --- |
| The inbox tests the repeat itself. | It would need the secret, which never leaves the source. With that it could confirm guesses at every deleted text, and write as the source. |
| The source fetches the hashes. | Nobody knows which places had keys, and the sixth release sent most texts with no key and no salt. Whoever has seized a conversation's file could fetch those hashes too, and confirm that this source sent a text that has since been published. Today that also takes the inbox's store. |

Neither would cover a stream's first text, since the inbox has no hash from before it. The repeat that we accept in their place has its first `id`, by which the service knows it.
A letter that went through the outbox is known by a digest in the conversation's file, so only `send --key` and `Send` are affected.

**Rejected.** We could stop every letter until its caller says that it is new. But a key already says so, and nothing hints at a repeat.

**The two histories, checked** by the second reader of the replaced tests, a model. They hold for a sealed letter, whose envelope the source cannot open, and for an unsealed text that 1,024 others have followed.
They do not hold for an unsealed text among the last 1,024, which is the test's case "deleted". The hash of its place covers its name, and so its key. The store therefore differs between A and B, and the source has all that it needs to tell which.
The README therefore listed that part under "Lost data and wrong answers" for a while.

**The refusal, checked** by a model that did not write it, and that had proposed the test at the inbox. It holds: the store differs, but not in a way that either program can see alone.
A later reader tried a third way, in which the inbox hands out only the hash before each place and compares the source's candidates. That is the second option again, since each place's hash is the one before the next.

**Checked again** by a model that had seen none of this code. The refusal is sound, but it is a choice between two promises. The two programs together could tell, so the README lists the last 1,024 unsealed texts among the wrong answers.

**A trace in the reporter's index** of each deleted tip's tag was considered, and not built. The inbox would save the repeat all the same. The reporter would only not be shown it as new, so words that they had deleted would stay in the inbox unnoticed. It would also miss all that an earlier program or a colleague has deleted.

**No third way.** A place's hash is an HMAC under the secret of a name, the hash before and the text, and a text without a key has the zero name. Take any exchange by which the holder of the secret learns whether a name and a text give one of those hashes.
The inbox lacks the secret and has forgotten which places had names. So it cannot tell a question with a real name from one with the zero name, and whoever has seized the conversation can ask the latter of any guess.
Only a proof in zero knowledge that the name is not zero would part the two, which is cryptography that this project does not invent. So no code was tried.

**Read again** by a model that wrote none of this. The argument is sound, and shows a conflict of two promises, so the entry stays among the wrong answers.

**What a user can still meet.** A letter that an earlier release has finished is saved once more if it is repeated under its key, and was sealed or was deleted before the upgrade. A reporter is shown it once, and an unsealed one keeps its `id`. For the last 1,024 unsealed texts, source and inbox could tell by joining their secrets, which they refuse because a seized conversation could then confirm guesses at deleted texts.
