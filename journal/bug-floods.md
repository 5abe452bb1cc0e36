# Many senders can shut others out

Status: open

**Found by** the review of what the project's own journal and manual admit (K37, K42).

**Cause.** Anonymous links and streams cannot be told from many honest users, so each gets a share of its own.

**Does it break a promise?** Yes: that one peer cannot slow a relay or shut others out.

**Why it stays.** No fix was tried. Counting by address would shut out the users of one NAT or gateway instead.

**Test.** `TestKnownBugFloods`, in which 600 links of one sender delay other users' dials.
