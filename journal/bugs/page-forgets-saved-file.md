# A saved file lost its name, sender and path at each return

Status: fixed

**Found by** the tester of the source's page, a model, in Chromium.

**How it showed.** After a restart, the card of a saved file said "Sender not confirmed" and "A file". Once the stream was deleted it called the reply deleted, while the file lay on the disk. A file that had been moved was still said to be there.

**Cause.** A sealed file's name and signature are inside its envelope, which is removed once it is opened. The page kept them in memory only.

**Fix.** Before the reply counts as received, the page writes a small label beside the file, encrypted under a key of the conversation. It shows a reply from its label for as long as the file is there, even if the inbox no longer lists it. A file that has moved can be saved again.

**Not taken.** The file's own name would give the path and most of the name, but not the sender. Fetching it again at each start fails once it is deleted.

**Test.** `TestASavedFileKeepsItsNameSenderAndPath` failed before.

**Cost.** One more synced write for each file, and a look at each saved file once a second. Files that an earlier release saved have no label until they are saved again.
