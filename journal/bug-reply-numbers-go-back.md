# Replies' numbers can go back after a failed handler and a restore

Status: open

**Found by** the tester who checked a record of requests, a model.

**How it shows.** A handler fails on reply 24, and a restore takes that reply. The service posts another, and then the first again. They come as 25 and 24, so an app that skips all up to its highest `Number` misses one.

**Cause.** A reply keeps the number under which a handler has had it, since a handler that fails or is killed may have stored it all the same.

**Why it stays.** To give 24 to the other reply would make such an app drop or overwrite one. To hold that reply back would wait for one that may never come. Neither was tried.

**The argument, checked** by a model that did not write it. It holds for those two ways. A third is to give the returning reply a new number, which only trades this bug for [a repeat](bug-replies-repeat.md) in an app that had stored it.

**Test.** `TestKnownBugReplyNumbersGoBack`.
