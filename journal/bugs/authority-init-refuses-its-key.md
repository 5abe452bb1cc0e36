# An authority could not be set up again from its key

Status: fixed

**Found by** the tester of the operator's tools, as a lead. The manual says that only the key needs a backup, but `authority init` refused a folder that held it.

**Cause.** It took the key for a sign of a whole authority.

**Fix.** It keeps the key and says so. It still refuses a folder with settings.

**Test.** `TestAnAuthorityIsRestoredFromItsKey`.

**A bug that the fix brought.** The tester of these fixes ran it in an inbox's folder, and it took the inbox's key, which `rotate-key` would later erase. It refuses that again, as `TestAnAuthorityDoesNotTakeAnInboxsKey` shows.

**Cost.** None.
