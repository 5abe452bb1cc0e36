# A stream is a conversation in memory

**Problem.** An app could store a `Stream`'s state by hand, and download into a destination of its own. To be right through a crash took four steps and three rules, and [two](bugs/upload-finished-without-its-state.md) [bugs](bugs/download-leaves-copy-unchecked.md) remained that the library could not see.

**Options.**

| Option | Result |
| --- | --- |
| Keep `State`, and require a function that stores it | Not built. It breaks every caller too, and leaves the steps. |
| Only `Conversation` is public | Not built. Every app would need a folder and pay for syncs, and `Stream` carries the main job. |
| `Stream` stays, with no state to store | Chosen. |

**How it carries on.** A refusal ends a *run*, which is one `message.Stream`, and the `Stream` starts another from the state that it has reached. After a loss, the new run first fetches the inbox's list and compares it with the same ledger that a conversation has. It then sends what had no receipt, in the same places.

- A loss is an error that one call returns. A callback would be simpler to use, but would break every call of `OpenStream`.
- Any other refusal fails all the messages that are waiting, and `Send` refuses more until the app has heard. Otherwise a later message could overtake one that the app takes to be on its way.
- `Send` draws no name for a message. It keeps its place through every loss, so it cannot double, and a name would cost the inbox one more row for each.
- A receipt for a file counts only while its run is open. Otherwise the upload is repeated under its key, which costs a round trip. To wait for such calls would let a slow `Content` hold up the whole stream.

**Cost.** A stream keeps about 40 bytes for each message and each reply, and one more goroutine. An app that needs to outlive its process must move to a `Conversation`.
The lab's sources still resume from a stored state, through `lab/resume`, since thousands of them cannot each pay for a conversation's syncs.

**Speed.** `BenchmarkBurst` sends 30,000 messages. On four cores, in turns, it took 1.30, 1.23 and 1.24 s before, and 1.32, 1.35 and 1.36 s afterwards, with the inbox's new list. A phone's peak memory went from 21.6 to 21.9 MB, of 25.

**What failed.** `ConversationConfig.Unsent` at first doubled a text that the old program had sent to an inbox that was already upgraded, which is the usual order. The inbox's list had an earlier release's prints only for texts from before its own upgrade. A source can now ask for those of the chain's last places.

The black-box check, on seed 65, called ten losses silent. In the three streams that we read, a keyed message had been sent again under a new number, and the restored store held it under its first. So the check was wrong, and now knows a message by its content too. The same record then passed.
