# A busy client showed its old port and link id on a new network

Status: partly fixed

**Found by** the privacy tester, a model, with the script privacy/06.

**Cause.** The socket looked at its route only every 100 ms. When it did notice, it sent the batch that it held, sealed under the old ids, and the links learnt of the move later.

**Fix.** It looks before a batch unless it did in the last 0.2 ms. After a move it drops every datagram until the links have taken new ids, which all of them now do, those of consensus fetches too. A handshake that was being repeated begins afresh.

**Test.** `TestNothingIsSentAfterAMoveUntilTheLinksKnowOfIt`.

**Cost.** A look takes a few system calls, and up to about a tenth of a core in a very busy gateway. A move loses a packet or so, which the link resends.

**The race after the look.** A route that changed between the look and the sending still let one batch out. On Linux the socket now asks the kernel for each destination's route, once a second, and names its interface on each datagram, and for IPv4 its source too.
After a change the kernel sends those the old way, or drops them. `TestARouteThatChangesAfterTheLastLookTakesNoDatagram` changes the routes of a real kernel in six ways, just before the system call. All six fail without the pins.

| What was tried | Result in that test |
| --- | --- |
| Only the source, as a bound socket has | Four fail. Linux sends the old address out through the new interface, which shows more than before. |
| Source and interface for IPv6 too | One fails. With a source, the kernel takes the interface for a hint. |

We had feared that a pin could pass by a VPN. One that comes later changes the source, which the next look sees within 0.2 ms, and that drops the pins.
A route is pinned only if its source is the one that a socket of this process gets, which leaves out a VPN for one app. A firewall's mark still reroutes a pinned datagram.

**Its cost.** One netlink request a second for each entry in use. A change of interface that keeps the address, or that concerns only some entries, is followed up to a second late.

**Still open.** Nothing is pinned on other systems, for which we could not test any code, or where the kernel refuses the request or names another source. Nor does a pin help if an interface swaps its IPv6 address in one step. `TestKnownBugMoveKeepsPort` shows the race without pins.
A radio that joins another network keeps its interface, and the system its address, until it has learnt a new one. No program can tell that moment from the one before.

**What a user can still meet.** Outside Linux, or with a split VPN, or if one interface swaps its IPv6 address, a new network can see the old port and link id. That is at most the packets of about a second on Linux.
