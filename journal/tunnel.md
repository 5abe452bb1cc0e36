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

**When to turn.** The first release turned after three datagrams got no answer, and took any datagram that arrived for
proof that UDP worked. With only outgoing UDP blocked, a download was reset after 30 s. Throttled UDP was never left. Now
links report whether they are answered, and what they carry. Silence turns at once. UDP that is only poor may be
throttled, or the whole path may be bad, and nothing but trying TLS tells which.

On a 10 Mbit/s line in virtual time (`routes_test.go` in `internal/lab/circuittest`):

| Rule for keeping TLS | What happened |
| --- | --- |
| If it was held back for under three quarters of the trial, or was a quarter faster | With 10% loss on both, TLS was kept and carried 0.50 Mbit/s, where UDP alone has 1.58. A stalled TCP connection leaves its link idle, which looked like spare room. |
| If held back for under a tenth, or a quarter faster | UDP throttled to 6 Mbit/s was kept in 2 of 20 runs, since TLS is still gathering speed after 3 s. |
| **If held back for under a tenth, or a tenth faster** | 1.29 against 1.58 Mbit/s in the first minute, which is the price of two trials. The throttle was left in 40 of 40. |

Those figures are from an earlier congestion control. UDP alone now carries 0.5 to 0.9 Mbit/s on the lossy line, and swings between 0.2 and 1.8
within a run. Judged by UDP's last two seconds, TLS won for good in 4 runs of 30. So its rival is now all of UDP's poor run. And a second counts
as held back from a half, not three quarters: a slow link dips below that, which put off the trial by 5 s or more in about one run of 100.

A link starts its rate anew on a new route. Doing so after a lost trial too cost a 2 MB upload behind a policer about 200 kB.
A wasted trial still costs that upload 300 kB. Discarding the tunnel's unsent bytes at its end saved nothing.

**Wrong guesses.** That a link is worth watching only while cells arrive: a path that drops large packets delivers
none, only pings with gaps between them. And that 1,280-byte links were enough for an MTU of 1,280: with no ICMP, no file arrived
until TCP's segments were limited too. That costs an exit a fifth more TCP packets.

**Which entries a restricted network gets.** Drawing again until an entry answers would get through any network, and let
any network choose the entry. So a client draws a fixed few for each kind of restriction, by weight, and they only stand in.
A new client on such a network took up to 17 s over its first message, since it waits for its ordinary entries first.

**The client's read path** stays on the kernel socket. A tunnel wakes it by setting a past deadline,
so a client that never tunnels pays for no goroutine hand-off.

**The certificate is not checked.** The link inside is authenticated against the entry's identity.
A pinned certificate would add nothing, and would fail behind the intercepting proxies that such
networks often have.
