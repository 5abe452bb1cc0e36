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

On a 10 Mbit/s line in virtual time (`routes_test.go` in `lab/circuittest`):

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

## Leaving a network

**Problem.** A review found that `Reset` kept the NAT64 prefix: after a move, 36,004 of 36,007 datagrams went to the old network's gateway.
Listing the fields to clear had missed one, and would again. A move was also noticed only by the IPv4 route, and only while UDP was in use.

| Option | For | Against |
| --- | --- | --- |
| Clear the prefix, and keep whether TLS was in use | A new tunnel opens at once after a move | A network can still leave a mark that the next one reads, and each new field is another chance to forget |
| **Start as a new client would** | One rule. What a network told the socket is one value, which is replaced whole, so a late look-up or dial writes to the old one | A client on TLS waits 1 s for UDP after each move or `Wake` |

Only the second was built. With it, `new-address.sh` stalls for 1.2 s at most, against 1.3 s before. Its test found one more case: a move between the
look-up and its answer, on a network without IPv4, went unnoticed until the IPv6 route was watched from the look-up's start.

**A port that stays silent.** A client whose one port a router had lost never connected again, where a new process took 0.2 s. It now changes port after 5 s in which
no entry has answered by UDP, and `stuck-udp-flow.sh` connects after 8.2 s. Changing whenever one entry is silent would have made a gateway's every link prove its address again.

**A crowded address.** 70 sources behind one address delivered 64 messages, and the other six were told to check their connection. A higher fixed limit would let fewer addresses fill an entry.
An address may now exceed 64 while half the places are free, and all 70 deliver. The refusal is a bare TLS alert, since a frame inside TLS would cost the entry a handshake.

## Figures from the second release

From `bench/networks/run` on a busy 32-core AMD EPYC machine, with relays of 20 Mbit/s and no added delay.

| Case | Result |
| --- | --- |
| UDP is blocked, throttled to 500 kbit/s or loses 40%, one way, in mid-transfer | A stall of 0.1 to 1.5 s, then the full rate |
| The client changes address, by UDP and by TLS | A stall of up to 1.3 s |
| A new client's first message through NAT64 | 1.9 s |
| The same with only IPv6 or port 443, where one entry in four or five can be reached | Up to 17 s |
| 2 MB through a policer of 1 Mbit/s on UDP alone, or with TCP blocked | 2.7 to 2.8 MB sent |
| The same with TCP policed too, so that a trial of TLS is wasted | 3.0 to 3.2 MB |

`policed-uplink.sh` allows 2.8 MB, so it failed on the last case, and at times on the one before. Two cases of `bottleneck.sh` failed too.

## A trial behind a policer

Where a policer of 1 Mbit/s takes all packets, UDP alone puts 2.5 MB on the wire for 2. The client then tries TLS, and `policed-uplink.sh` passed or failed by chance. There were two causes.

- **TLS won by chance,** in up to half of the runs on a busy machine, which made it 3.2 to 3.5 MB. UDP's rival run is its first seconds after the policer bit, at 85 to 142 kB a second, and TLS got up to 140.
  TLS must now beat a rival under 4 Mbit/s by three quarters. It was then kept in one run of 105. The price is that a throttle which takes less than that is kept.
- **A lost trial costs 150 to 550 kB,** because the kernel's TCP overruns the policer. That is **not cured**.

| With a margin of a half, and a lost trial's unsent bytes dropped | Runs | MB on the wire |
| --- | --- | --- |
| Nothing more, which we kept | 8 | 2.75 to 3.14 |
| The link starts the trial at UDP's rate | 8 | 2.72 to 2.96 |
| A round that loses most of its packets resets the delivered rate | 8 | 2.69 to 3.18 |
| That, and a losing trial ends a second sooner | 28 | 2.63 to 2.96 |
| Those two, and the link gets back its rate from before the trial | 15 | 2.56 to 2.89 |
| Nothing more, with CUBIC in place of the host's BBR | 14 | 2.68 to 2.83 |

None kept every run under the script's 2.8 MB, so none of those rules was committed. The script now counts the trial as 3 s of the line, and fails if TCP sends 1 MB, as it does when TLS is kept.
That is a looser bound on the total, which was 2.66 to 3.05 MB in 21 runs.

## Trying TLS beside UDP

**Problem.** Any transfer that filled a line under 8 Mbit/s was moved to TLS for three seconds, however badly that worked.

| Option | Why not |
| --- | --- |
| Send the link's packets both ways | The entry follows the newest packet's address, and would flap. |
| End a trial as soon as it is behind | TCP's slow start is behind for four round trips on any path. |
| **Padding in the tunnel, while the link stays on UDP** | Chosen, and the only one built. |

The padding is two fifths of UDP's rate, since a TCP at full speed would take a shared line from a link that gives way to queues. On shared lines of 1 to 6 Mbit/s the worst second kept 45 to 68% of the line, and the link never moved.
Lossy UDP still gets its trial at once. Our first version went on with the padding after UDP had fallen silent, which made a stall of 2.1 s.

An entry answers padding from anyone, so it spends at most 4 Mbit/s on all of it. Whoever uses that up keeps others on throttled UDP, as does an entry of an earlier release.

This also cured the lost trial behind a policer. Seven uploads of 2 MB put 2.61 to 2.68 MB on the wire, so `policed-uplink.sh` again counts every byte against its 2.8 MB.
