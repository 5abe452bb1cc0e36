# The page calls a torn file saved

Status: fixed

**Found by** the tester of the page and the phone bindings, a model.

**How it showed.** Another program wrote to a file during "Getting it ready". The page said "Saved", and the reporter got an old head with a new tail.

**Cause.** Chromium checks a file's time only as it begins an upload, and the program sees only the bytes.

**Fix.** The page reads each file once before the upload, and sends a digest. The program queues the letter only if the second reading agrees. We first thought of checking the file's time after the upload, but by then the letter is queued, and not every browser checks.

**Test.** `TestAFileThatChangesOnItsWayToTheProgramIsRefused`, in Chromium.

**Cost.** The browser reads and hashes each file once more, and so does the program.
