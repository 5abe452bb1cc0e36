# An older copy of the conversation swallowed a text

Status: fixed

**Found by** a tester of the clients. With a backup of the conversation file, the first words sent since that copy were called saved, and did not arrive.

The cause, the fix and the cost are those of the salt in [saved-but-not-sent](saved-but-not-sent.md). The case "from an older conversation file" of `TestSavedMeansThatThisCommandDelivered` fails on fde07fa, and the tester's script passes.
