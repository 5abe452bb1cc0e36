# What stolen memory, backups or retired keys reveal

Status: open

**Found by** the review of what the project's own journal and manual admit (K36, K39, K45).

**Cause.** Early data has no forward secrecy for three hours, a backup keeps what it copied, and a client cannot know of a retirement that nobody shows it.

**Does it break a promise?** Yes: that deleted text is gone, and that a network file stays good.

**Why it stays.** The last two are inherent. We turned early data off, which closes the first, and undid that. It breaks the manual's promise that a first message and its reply take one round trip, and `TestRacesWithEarlyDataLoseNothingAndSaveARoundTrip` fails.
Anything sent before the inbox has answered can be sealed only to a key that the inbox already holds, so ending this without the round trip takes single-use or puncturable keys, which is a new protocol. An app that prefers secrecy sets `NoEarlyData`.

For the retired keys, a new client sees the same in two histories: the founders are still in charge, or a thief of a quorum of their keys signs on. Asking more entries does not settle it, since the thief can sign a rival handover too.
An end date in the network file would, but would lock out every source whose file is old. The manual has an outgoing authority destroy its key, and the file renewed.

**Test.** `TestKnownBugStolenKeys` shows the retired keys.

## Seized disks

The model that listed the promises found two more in the manual. No fix has been tried.

- The embedded store writes a reading of the clock every ten minutes, whatever `time_step` is, and its files keep the order of writes. The file system also dates each file's last write (`TestKnownBugStolenKeysDateAMessage`). Rarer readings would make the retention [later after each boot](../stored-times.md). PostgreSQL's log has exact times, which no test shows.
- An outbox holds each letter until it is saved, and an unlocked conversation has its key, even if it is sealed (`TestKnownBugStolenKeysOpenAQueuedLetter`). That copy is what lets a letter outlast a kill. `send` and `Send` make none that the device can read.

**A reporter's sealed index** keeps the words of a tip that another has deleted until the reporter next lists, and the reporter's key opens it. No expected failure shows that.
