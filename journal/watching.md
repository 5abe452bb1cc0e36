# Relays watch for idle streams

**The problem.** An idle stream sends only its heartbeat, so a reply past a dead exit or a silent machine waited for that, and for up to a minute after an inbox's restart. More heartbeats would keep phones' radios on.

**The rule that was overturned** was that a dead exit costs nothing for circuits that only wait. It failed like this: the exit dies, a reply is posted, and nobody who could know sends a packet for 25 to 100 s.
Relays may now watch for at most 2% of their packets at peak. `TestWatchingCostsAMiddleLittleAndAUserNothing` and `TestADeadExitCostsOneWordForEachLegThatOnlyWaits` hold that. [The manual](../docs/failover.md#relays-watch-for-idle-streams) has the rules.

`go run ./bench/waits faults` gave these, on seeds 7701 to 7703, which were not tuned to. Each row has one change at work. The waits are the struck users' p99.

| Fault | Change | Before, s | After, s |
| --- | --- | --- | --- |
| An exit is cut off | Middles ping | 25.0, 25.2, 25.5 | 3.8, 3.8, 4.2 |
| The same, with 67 circuits a relay and links as sparse as at full size, on seeds 7704 and 7705 | | | 5.0, 4.9 |
| An exit restarts, on seed 7704 | Middles tell idle legs of a link's end | | 4.5 |
| A process is cut off | Exits probe and warn | 27.7, 27.8, 27.4 | 8.7, 8.3, 8.6 |
| A process hangs | | 27.6, 27.4, 27.4 | 8.6, 8.5, 8.6 |
| An inbox is cut off for 20 s: senders after its return | Exits reset silent connections | 3.1, 4.6, 0.3 | 1.8, 1.1, 0.3 |
| The same: replies that are posted after its return | | 0.3, 0.3, 0.3, and one took 31 | 2.1, 1.8, 2.6, and none over 3.7 |

On real processes and kernels, the page showed a reply within 1.1 s of the end of a cut of 15, 35 or 70 s, and within 1.7 s of its posting after a restart.

**The costs.**

- The last row got worse at its p99. An exit cannot tell which connections have backed off at the inbox's end, so it resets the sound ones too.
- An idle network of 60 relays and 700 users went from about 300 packets a second to 1,200. Phones' traffic is as it was.
- A pause of an exit for 5 s moves all its idle streams. One of 1 s moved none.
- While its inbox is down, an idle stream dials every 12 to 14 s, where it could wait for over a minute.

**The options.**

- A prototype had only the fastest middle watch, and took 5.8 to 6.1 s. That middle may die with the exit, and a small network may have no such leg. All middles now watch within a budget, so the fastest still asks most often.
- That prototype hinted at an inbox's return, and each stream raced a new circuit. It missed some streams, which waited up to 28 s. A reset needs no build, and earlier clients understand it.
- We first reset connections only if a probe could not connect. Behind a proxy that accepts, TCP backs off all the same, so any two failed probes count, and a paused process gets half a second to speak.
- A fixed spread cannot bring ten streams back in 5 s and spare an inbox that has 100,000. So the welcome names it, at 500 streams a second for each core. That rate is an estimate. A process with more than about 2,000 streams a core takes longer than 5 s.
- `ResetAtDeadExit` ended an idle connection 23 s after its exit's cut. It is off by default, since [a pause looks the same](bugs/dead-exit-hangs-minutes.md).

**What nobody watches.** No relay can reach a phone whose entry has died, so that waits for the heartbeat or `Wake`. So does a stream whose process answers probes while its disk or its peers do not.
