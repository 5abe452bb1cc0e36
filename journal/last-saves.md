# A mark names the last message and file that it covers

[The inbox's list](names-and-lists.md) has replaced this. Commit 81d37841 has the code.

## The problem

A black-box run with `--postgres --hang-ups` (seed 66008) told 64 losses. In one, the source was warned that earlier messages might be gone, although the store held all 39.
A download had brought back a mark, and a restore took it. That mark covered the messages by [their count](copies-of-a-state.md) alone, so they could have been another copy's.

That was the rarest case of a common kind. A source doubted all that it could not list whenever the store lacked a mark, even one that had only added a reply.
So did a loss of over 128 replies, a leap at a fork, and any message or file without a receipt. A doubt about files also cast one on messages.
Once our random histories of copied states checked for needless warnings, 17 of 24 had one.

## The options

| Option | Result |
| --- | --- |
| A transfer shows its stream's present marks in each hello | Not built. It misses a receipt that comes while the transfer is connected, and all the other cases. |
| Drop the doubt if the store's counts are high enough | In the model this hides a loss in 5 steps. Another copy of the store has another file under that number. |
| The tally names its last message and file by their fingerprints | Not built, although it was our first plan. A file that is sent again has the same fingerprint after different files, and a message's chain runs through numbers that the store has skipped. |
| **Each mark comes with the marks that saved the last message and the last file** | It held in five searches of the model, of 10.6 million states in all. |
| The same, but only for a state's newest mark | This hides a loss in 4 steps. Two connections can meet two copies of the store. |

After a loss, the source asks about the last saves of all its marks. A store that knows those of one kind holds everything of that kind, so the source doubts none of it.
Otherwise the list, the base and the counts decide as before. A mark whose last saves are unknown stands for them itself, which is always safe. That covers earlier states, stores and inboxes.

The model checks that a kind is never cleared while something of it is gone, and that it is always cleared if nothing is, unless one item was saved anew in two copies of the store.

## What needed care

- One mark serves a whole transaction, which may answer one connection and then save a message for another. So two reports on a mark can differ, and the later counts.
- A receipt implies that the latest mark saved its message, so a stream of messages sends no more frames than before.
- A listed message that was gone used to excuse a hidden file, and the reverse. Each kind is now judged alone.

## Backups from before marks

A tester restored a backup from before the upgrade, and a source was warned of a message that it held. The second upgrade had given the stream another first mark.
That mark must differ, since an old store keeps too little to show that its replies are the same. So the source is still told of the restore, but the first mark's last saves are now keyed digests.
One is of the last message's hash, and the other of every file's ID and content. A store knows them until it saves another of that kind.

The doubt stays where the old rows cannot decide. A stream that went on after a loss has gaps, which its last hash does not show, and of which it keeps only those among its last 1,024 numbers.
We leave all such streams in doubt. A stream with over 1,024 uploads has forgotten the first, and an old state has no fingerprints for them either.

## The price

The last saves were first put at the end of a stream's record, and among the fields of the calls between replicas. A replica of cc7f4c5d would have called such a record damaged, so a set could not have upgraded one machine at a time.
They now have a row of 48 bytes, which names its mark and is void once an older leader has made another. In the calls they come last.

A tally grows by 34 bytes. A state keeps the last saves only while it has at most nine marks. With 32 marks and nine entries, it had 4,210 bytes.

## What stays unsure

When a restore does take a message, the source is also warned of any that it cannot ask about. The same goes for files.
Take a state whose mark covers some messages that it does not list, and a store that lacks the last save. That store may hold all, some or none of the others, or rivals under their numbers.
Its marks are random, so telling these apart takes a mark or a fingerprint for each message. Their number has no bound, and a state's size has.
Replies can bring that about by themselves. Send two messages, back up, read 128 replies, send a third and restore. The third is named as gone, and the first two as unsure.
The replies have moved the list's base past the backup, and the state's only last save is that of the third. Last saves in the base and in each of the four groups would decide it.
We did not build that: it changes the stored state, the hello and the store's answer, to spare one sentence in a warning that is due anyway.
An item that was saved anew in a rival copy of the store counts as taken here, since its mark is.
