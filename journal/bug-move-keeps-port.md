# A busy client showed its old port and link id on a new network

Status: partly fixed

**Found by** the privacy tester, a model, with the script privacy/06.

**Cause.** The socket looked at its route only every 100 ms. When it did notice, it sent the batch that it held, sealed under the old ids, and the links learnt of the move later.

**Fix.** It looks before a batch unless it did in the last 0.2 ms. After a move it drops every datagram until the links have taken new ids, which all of them now do, those of consensus fetches too. A handshake that was being repeated begins afresh.

**Test.** `TestNothingIsSentAfterAMoveUntilTheLinksKnowOfIt`.

**Cost.** A look takes a few system calls, and up to about a tenth of a core in a very busy gateway. A move loses a packet or so, which the link resends.

**Still open, and no full fix is possible.** A route that changes between the look and the sending still lets one batch out. `TestKnownBugMoveKeepsPort` shows it. To look before every batch would pass that test, and leave the same race in the microseconds after the look.
To fix the source address would be worse, since the old address would then appear on the new network. To pin the interface, with code for each system, would cover only a move to another interface.
To pin both would close the race on Linux, but was not built: a pinned packet can pass by a VPN or a policy route that comes later, which is the worse leak.
A radio that joins another network keeps its interface, and the system its address, until it has learnt a new one. No program can tell that moment from the one before.
