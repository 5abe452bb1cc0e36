# A conversation began again on the host's disk while its volume was out

Status: fixed

**Found by** the tester of a source's disk faults, a model. The tester of the reporters' desk had seen the second case.

**How it showed.** The conversation was a link into a volume, which was pulled during a `send`. That made the link's folder under the empty mount point. Run again, it began an unlocked conversation there, and delivered the tip as a second source. With a link straight into the mount point, no `send` had to be running, and `forget` said that it had found nothing.

**Cause.** Every lock and update made missing folders, and a missing file always meant a forgotten or a new conversation.

**Fix.** Only creating a conversation makes folders. An open one that has gone along with its folder says so, and cannot be forgotten. A link that has led to a conversation gets an empty mark beside it, and is refused while it leads to none.

That first missed a volume which goes between an update's reading and its writing, so that the new version stayed under the mount point. A test of the page failed by chance, in a way that fits this. An update now replaces only a file that is still there, and otherwise overwrites its draft (`TestAnUpdateLeavesNothingInThePlaceOfAFolderThatGoesMeanwhile`, which failed before).

A conversation that was named by its own path, with no link, was still begun anew under the empty mount point. Nothing on the host told that from any empty folder. So the state folder now keeps a digest of the mount point of each volume on which a conversation has been opened, and none is begun under one that is not mounted.
A mark beside the mount point would outlast `forget`. The system's table of mounts lacks the folders on which users mount encrypted volumes.

**Test.** `TestAVolumeThatIsOutGetsNothingInItsPlace` failed before, for both kinds of link, and so did `TestNoConversationBeginsUnderAVolumeThatIsOut`.

**Cost.** One hidden, empty file beside a link. Whoever erases the link's target by another way must remove that before using the link again.
The state folder confirms a guess at such a mount point, though at no path within it. With `--memory-only`, or a state folder on the same volume, nothing is kept, so a new conversation begins with only its notice.
