# An exit did not count its probes, and passed its quota

Status: fixed

**Found by** a model that tested the network. With idle streams to twelve inboxes, an exit had moved 126% of its quota when it reported 50%.

**Cause.** An exit counted only the bytes of its circuits' streams. It left out its probes of quiet inboxes, its ready connections, its failed calls, and the opening and closing of every TCP connection.

**Fix.** All of an exit's calls go through one function, which books their packets, and a probe books its question and answer. The quota and the metrics both read those counts. The `bandwidth` cap still leaves them out, since a probe takes 600 bytes a second.

**Cost.** There is none.

**Test.** `TestAnExitCountsItsProbesOfAnInbox`.
