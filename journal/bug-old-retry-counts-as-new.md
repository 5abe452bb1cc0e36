# A retry from over 1,024 back counts as new

Status: open, no fix is possible

**Found by** the project's own notes on what deleting leaves, and shown by the tester of the stores (the script stores/k11).

**How it shows.** A keyed reply, or a file with a resume key, arrives again if it is repeated after 1,024 later ones, and for a reply after its deletion.

**Cause.** A stream remembers its last 1,024 keys and files.

**Why no bounded store can mend it.** A key is any text, and carries no order. Two histories with different sets of keys need different answers, so an exact store grows with every key, and deleting could never free that.
faa8cd6 did so, at about 40 GB a day for a busy service, and an anonymous source could grow it with empty files. A filter of fixed size fills up, and then confirms and drops new replies, which is worse. A larger number only moves the edge.
The two histories are a stream that used this key long ago, and one that used another in its place. Refusing both would refuse every new key of a stream that has had over 1,024.
Keeping older keys while a store has room would break the promise that deleting leaves at most 300 kB of a stream, and keep a digest of every reply that was deleted.

**What was done.** The limit is now what the manual says: replies without keys, and uploads that were removed, push nothing out. A file that comes again has the same `id` as before, so a service that records it acts once.
`keys_forgotten` in `GET streams` says how many of a stream's first keys may no longer be recognised, so a service can tell whether an old retry is safe.
It left out the keys of earlier releases, which any later replies push out, and so said 0 of a stream whose only key was gone. It now counts every reply from before the upgrade that is that old, for 8 more bytes in a stream's record.
The commands still told nobody. A `send` that was repeated after 1,080 other files delivered its ten again, and said that it would not. One of 970 delivered all again after only 100 others, since each pushed out the next. It now warns in a conversation of over 1,000 files, and `inbox reply --key` does in a stream that has forgotten keys.

**Tests.** `TestAnOldRetryIsWarnedOf`, `TestAStoreSaysThatItHasForgottenAKeyOfFormat3`, `TestRepliesWithoutKeysPushNoKeyOut` and `TestAStoreSaysWhatItNoLongerRecognises`. `TestKnownBugOldRetryCountsAsNew` shows what remains.
