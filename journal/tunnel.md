# Reaching the entry where UDP is blocked

**Problem.** Links are UDP, and office and hotel networks often drop it. Blocked UDP is among the
commonest complaints about messengers that need it.

**Options.** These were weighed by reasoning; only the chosen one was built.

| Option | For | Against |
| --- | --- | --- |
| A second kind of link, over TLS | No repair of losses that TCP already repairs | A second handshake, scheduler and congestion controller in relay and client |
| Merge tunnels into the relay's socket | One descriptor a tunnel | Every datagram of every entry would cross a lock or a channel, for the sake of a few clients |
| **Bridge each tunnel to the relay's UDP port** | The relay is unchanged, and sees one more client address | Two descriptors and two more system calls a datagram, for tunnelled clients alone |

The bridge works because a link's id survives a change of address. For the same reason a client can
move between UDP and TLS in the middle of a transfer, which `TestBlockedUDP` does in both directions.

**When to turn.** After three datagrams over one second get no answer. One alone may be an
acknowledgement, which gets none. A paused entry looks the same as a block, so a client in a tunnel
also sends a copy by UDP, 1 s to 60 s apart, and closes the tunnel at the first UDP answer. Without
that, one stall would leave it behind TCP's head-of-line blocking for good.

**The client's read path** stays on the kernel socket. A tunnel wakes it by setting a past deadline,
so a client that never tunnels pays for no goroutine hand-off.

**The certificate is not checked.** The link inside is authenticated against the entry's identity.
A pinned certificate would add nothing, and would fail behind the intercepting proxies that such
networks often have.
