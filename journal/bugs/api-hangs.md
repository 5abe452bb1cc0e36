# Idle connections locked the API, and a stalled file hung `Close`

Status: fixed

**Found by** the testers of the stores and the service (the scripts stores/11 and service/14).

**Causes.** The listener stopped accepting at its limit, and an idle connection kept its place for two minutes. `ReplyFile` read its content with no heed to any context.

**Fix.** A newcomer replaces the connection that has been idle for longest. If all stay busy for 2 s, it gets 503. A read of a file's content is abandoned when the call's context ends or the inbox closes, and over HTTP it has a deadline.

**Tests.** `TestAFullAPIMakesRoomOrSaysSo` fails with the former listener, and `TestCloseEndsAFileThatHasStalled` on fde07fa.

**Cost.** A posted file is copied once more. A client may find an idle connection closed.
