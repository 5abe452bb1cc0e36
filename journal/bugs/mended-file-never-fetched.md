# A reply's file that was once called damaged was not fetched again

Status: fixed

**Found by** the tester of the clients' record, a model.

**How it showed.** The inbox failed to read a file once, or the service mended it. Later runs of `replies --into` said that there was nothing new, and only `--all` fetched it.

**Cause.** The reply had been handled without its file, and nothing remembered that.

**Fix.** The conversation lists such files. Each later `Receive` with `Into` tries them again, until they are saved or gone, and gives the reply again with its file.

**Test.** `TestAFileThatWasSpoiltIsFetchedOnceItIsMended`.

**Cost.** While a file stays damaged, each such call first passes over the replies that the inbox still holds.
