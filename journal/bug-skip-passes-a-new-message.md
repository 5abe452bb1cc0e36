# A skip to a place from before a restore passes newer messages

Status: open

**Found by** the model that listed the promises, in the comment of `Inbox.Skip`.

**How it shows.** A service notes a place, and the inbox goes back to an older backup. A new message then gets that place or a lower one. If the service now skips a consumer to the noted place, it is never given that message. The message stays in the store, and a consumer of a new name gets it.

**Cause.** A place is only a count, which goes back with the store. An `as_of` helps only if it was read before the restore.

**Why it stays.** The store has the same bytes, and is shown the same number, as when a service has read the new message and skips past it on purpose. So the present call cannot tell the two apart.
Places that follow the clock would [date each message](stored-times.md). A skip to a ref could be refused, but is a new call, and has not been tried.

**The argument, checked** by a model that did not write it. It holds after a restore by other tools. But `inbox restore` knows that it restores, and could have the places go on after a gap that grows with the clock.
An old place would then lie before every new message, and only the restore would be dated. That is a fix left to try.

**Test.** `TestKnownBugSkipPassesANewMessage`.
