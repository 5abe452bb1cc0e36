# `Remote.ReplyFile` delivered a file cut short

Status: fixed

**Found by** the service's tester (the script service/02), with content that was longer than its size.

**Cause.** net/http sends the declared length before it notices the rest, so the inbox saw a whole request.

**Fix.** The last bytes are held back until the content has shown its end. A read error there also fails the call, for an empty file too.
`inbox reply --file` reads to the file's end, and so notices one that has grown from nothing.

**Test.** `TestARemoteStoresNoFileThatDiffersFromItsSize` fails on fde07fa.

**Cost.** None.
