# The messenger confirmed a file that was a mix of two

Status: fixed

**Found by** the tester of the clients, a model, on real processes. It shows on fde07fa too.

**How it showed.** Bob got a file as `file-1`. The inbox and his `user.json` were both restored, and another file became reply 1. Its download went on from the first file's bytes, and the inbox then deleted the good copy.
If the second file was shorter, every `sync` failed.

**Cause.** The path had only the reply's number, and `DownloadFile` takes what is at a path for the file's start.

**Fix.** The path also has a hash of the letter's ID, or of the file's if the service gave none. A download that an earlier build began keeps its stored path.

**Test.** `TestAFileThatTakesALostOnesNumberGetsAPathOfItsOwn` fails without the fix. `TestAFileThatComesAgainIsShownOnceAndWhole` changed only in the path that it expects.
