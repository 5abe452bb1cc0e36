# The spare map undid an edit of `peers`

Status: fixed

**Found by** a model that tried the fixes to healing, before their release. Four machines that had never changed got new addresses in their settings. Within 15 s the inbox took a map with the old ones, and at the next restart three machines exited.

**Cause.** The [spare map](../healing-by-seat.md) was known only by being equal to the first map. After an edit it differed, and so passed for a real change.

**Fix.** Its row now says that it is a spare, in a way that no reader of maps accepts. It is used only while it fits the settings, and is otherwise written anew.

**Cost.** There is none.

**Test.** `TestTheSpareMapUndoesNoEditOfThePeers`.
