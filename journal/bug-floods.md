# Many senders can shut others out

Status: open

**Found by** the review of what the project's own journal and manual admit (K37, K42).

**Cause.** Anonymous links and streams cannot be told from many honest users, so each gets a share of its own.

**Does it break a promise?** Yes: that one peer cannot slow a relay or shut others out.

**Why it stays.** No fix was tried. One sender with 600 links, and 600 users behind one NAT or gateway who each dial ten times a second, send an entry the same packets, and only the next relay can tell that a build is junk.
Counting by address would shut those users out, and one IPv6 prefix would still bring many addresses. A price for each link, such as a proof of work, would be a new protocol, and would cost phones more than it costs a sender with a server.

**Test.** `TestKnownBugFloods`, in which 600 links of one sender delay other users' dials.

**The space for files.** One sender with a thousand streams and a thousand sources with one file each show the inbox the same uploads, and have paid the same work. A file that has a receipt cannot be dropped to make room, and to refuse earlier would refuse the honest thousand.
So no rule in the inbox ends this. The reserve already keeps half of its room for streams that the service has answered, which is the only evidence that there is.
