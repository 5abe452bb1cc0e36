# Who gives way on a late link

**Problem.** [One machine's slow outgoing line stopped shards.](bugs/slow-line-stops-shards.md) A late link does not show which end is at fault, and the rule was that the follower steps aside.
But a replica that is out [needs both peers' answers](gaps-and-pairs.md) to come in. So each wrong guess turned one fault into two.

**Rule.** Only a replica that both peers find late is left out. The code is in `lateness.go`.

| Rule | Why |
| --- | --- |
| L1. A leader whose link to one peer is late or broken hands over to the other, if that reaches both. | That one can get both votes and both hearings, and a lease from either peer is enough. So all three stay in, and any one may then die. |
| L2. A replica renews no lease for a peer that holds the shard up with round trips of over a second. | A queue that grows brings frames for ever, and delays the word that their sender has stepped aside. A pair still needs both offers, and the end of every promise. |
| L3. A replica that both peers find late steps aside if its entry is stuck, or if nobody is elected. | An election needs its vote, which it gives to no shorter log. |

A follower still steps aside for a late link if the third finds it late too, or cannot lead, or has not taken over within 4 s, as under a leader of an earlier release.
Each limit counts from [what is usual for a far peer](bugs/far-replica-never-comes-back.md).
The rules only choose who goes out and when. The [model](moving-seats.md#the-model) lets any two pair at any time once the third's lease has ended, so it is unchanged.

## Results

In the simulation one machine's line is slow under load for up to 20 s, and that machine then dies. It leads in two runs of three. The old rules had 100 seeds a row, and the new ones 300. Frames that were queued still arrive after the death.

| Its line | Longest pause in s, before: median, p90, worst | Now | Runs without a write 20 s after the death, before | Now |
| --- | --- | --- | --- | --- |
| is late by 0.5 to 3.5 s | 2.4, 10.2, 17.7 | 2.3, 3.6, 4.1 | 0 | 0 |
| is late to one peer by 1 to 4 s | 1.9, 2.1, 2.4 | 1.1, 1.4, 3.0 | 59% | 0 |
| is ever later | 7.9, 17.0, 20.0 | 3.4, 3.8, 5.0 | 36% | 0 |
| is late by 0.5 s, and holds entries back | 6.5, 17.1, 19.9 | 2.8, 3.2, 4.0 | 0 | 0 |
| stalls to either peer for up to 4 s | 2.0, 2.5, 7.1 | 1.2, 2.4, 4.5 | 14% | 0 |
| is late, stalls and holds entries back | 4.7, 16.7, 18.9 | 2.8, 3.5, 5.4 | 4% | 0 |

So the pause is often over the 3 s that a death costs. Lateness takes a second to show, and the last lease of two seconds or more must then run out. The death itself cost up to 7.2 s, since leases had grown.
A machine whose incoming links each work only for a moment every 3 s could put off an election. The longest such pause in 100 seeds was 10.6 s, and ended by itself.

## Shorter pauses

Those pauses were over the promised 3 s, so five things changed.

| Change | Why |
| --- | --- |
| L2 begins once no write has been made for 0.5 s, against a peer whose answer alone is missing or whose line is the slower. | The last lease takes two seconds more. A write ends it, so a short wait leaves nobody out. |
| A peer that is still heard is left out as its last lease ends. | It had been given two seconds from the start of L2, though its lease might be nearly over. |
| After that it must be quick for 1.5 s, and its delays lengthen no lease. | A link that worked for a moment let it in again, with a lease of 3 s. |
| A leader gives way by L3 from round trips of 0.5 s. | Its heartbeats time them well, and its peers' verdict took 1.7 s. |
| Of a new pair, the longer log stands at once. | The turns of three cost up to 0.45 s, after any death too. |

A follower also no longer steps aside as its leader first hears it again, or while the third does not count. With flapping links both had stepped aside, and the slow one's death then stopped the shard.

Each row has 300 seeds that the rules were not tuned to, with a write every 20 ms.

| Its line | Longest pause in s, before: median, p90, worst | Now | Runs over 3 s, before | Now |
| --- | --- | --- | --- | --- |
| is late | 2.3, 3.6, 4.1 | 2.1, 2.6, 4.1 | 58 | 5 |
| is late to one peer | 1.1, 1.2, 2.1 | 1.1, 1.2, 2.1 | 0 | 0 |
| is ever later | 3.4, 3.7, 4.5 | 2.9, 3.2, 4.1 | 186 | 70 |
| holds entries back | 2.7, 3.1, 3.3 | 1.6, 1.7, 1.8 | 47 | 0 |
| stalls | 1.1, 2.2, 4.2 | 1.1, 2.1, 4.8 | 7 | 1 |
| is late, stalls and holds entries back | 2.7, 3.7, 5.1 | 2.0, 2.4, 3.5 | 84 | 6 |
| lets frames in for only a moment every 3 s | 2.4, 5.1, 16.5 | 2.1, 2.7, 3.6 | 84 | 18 |

So one run in 21 still misses the promise, where it was two in nine. Lateness that grows slowly shows late, and one link may fail a second after the other.
Three tries failed. Ending L2 at any quick answer let flaps renew the lease. Beginning it against a silent peer left out machines that only stall. A lower limit between two followers swung with each report.

On real processes, `bench/blackbox/failover.sh` passed with five seeds on two cores. A write to every shard took up to 2.0 to 2.2 s after a kill or a pause, and 2.2 to 2.6 s after a zone's loss. Each confirmed message was read.
With more load, which filled those cores, such writes took up to 15 s. A zone's loss 14 s after a slow line took 6.4 s, since leases were still long.

## Options, and what failed

| Option | Result |
| --- | --- |
| Let a replica come in on one peer's answer | That peer may have gone back with its memory. Not built. |
| A second connection for urgent frames | It shares the slow line, and the choice of who gives way would still be a guess. Not built. |
| Refuse a lease only while the peer holds the shard up | Tried. Each stale heartbeat ended the refusal for a moment, and 5 of 100 runs with a growing queue still stopped. It now lasts until the peer is quick. |
| Refuse it from the first second of silence | Tried. Two stalls of 1.5 s in a row then left a machine out. It now begins with a late frame. |
| Hand over by Raft's own transfer | Tried. That waits for the heir's acknowledgement, which is held back until the third has heard. The heir is now told directly. |
| Wait 4 s for the third whatever the link's state | Tried. A follower that answers quickly and still cannot hear then held commits up for 5 s. It steps aside at once, as before. |
| Call a link quick up to a round trip of a second | Tried. A follower whose leader had gone deaf to it stepped aside just before that, and was lost once the leader went deaf to the other too. A model that dropped one machine's large packets met this on real processes. The limit is now 0.75 s. |
