# Many senders can shut others out

Status: open

**Found by** the review of what the project's own journal and manual admit (K37, K42).

**Cause.** Anonymous links and streams cannot be told from many honest users, so each gets a share of its own.

**Does it break a promise?** Yes: that one peer cannot slow a relay or shut others out.

**Why it stays.** One sender with 600 links, and 600 users behind one NAT or gateway who each dial ten times a second, send an entry the same packets, and only the next relay can tell that a build is junk.
Counting by address would shut those users out, and one IPv6 prefix would still bring many addresses. A price for each link, such as a proof of work, would be a new protocol, and would cost phones more than it costs a sender with a server.

**An attempt in code.** Each new link is vouched for in its first 32 builds, so 600 links bring 19,200. We let that burst shrink to 2 as the senders grow in number. `TestKnownBugFloods` then passed, as did the three tests of junk that is passed on.
But the flood only has to change its shape: with 500 fast links and 3,500 that each stay under the least vouched rate, a dial was slow again. That test's entry has its middle's whole part, and at the full size far fewer links would do.
It was undone because it helps a hostile middle to recognise users. By reasoning, that middle could bring the crowd itself, make one circuit's client ask for its leg twice, and then know that client's other circuits by the missing mark.
Counting by address was not built. The test's links have 600 addresses, and a middle could use it to confirm that a user shares its NAT.

**Test.** `TestKnownBugFloods`, in which 600 links of one sender delay other users' dials.

**The space for files.** One sender with a thousand streams and a thousand sources with one file each show the inbox the same uploads, and have paid the same work. A file that has a receipt cannot be dropped to make room, and to refuse earlier would refuse the honest thousand.
So no rule in the inbox ends this. The reserve already keeps half of its room for streams that the service has answered, which is the only evidence that there is.
