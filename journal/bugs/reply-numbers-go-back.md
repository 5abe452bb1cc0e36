# Replies' numbers can go back after a failed handler and a restore

Status: fixed

**Found by** the tester who checked a record of requests, a model.

**How it showed.** A handler failed on reply 24, and a restore took that reply. The service posted another, and then the first again. They came as 25 and 24, so an app that skips all up to its highest `Number` missed one.

**Cause.** A reply kept the number under which a handler had had it, since a handler that fails or is killed may have stored it all the same.

**What failed.** Three patches narrowed it: a failed handler gave its number back, a token file freed the number of a call that was killed before its handler, and the token came back if the disk was full.
A kill in the handler still left the same files whether or not the reply was stored, so once a restore had taken that reply, any number for the next one was wrong in one of the two histories.

**Fix.** [Replies have IDs and no numbers](../replies-by-id.md). The claims and their tokens are gone.

**Tests.** `TestADoubtOutlastsAFailureAndARestore` and `TestRepliesThatNoHandlerHadAreNewAfterARestore`.
