# Some promises have no test

Status: partly fixed

**Found by** the review of what the project's own journal and manual admit (K72).

**Cause.** docs/promises.md marked parts that no test held. Some measurements asserted nothing, and CI ran no real daemons under faults.

## New tests

Each failed against a build that was broken on purpose. None showed a broken promise.

| Part | Test | What was broken for it |
| --- | --- | --- |
| Two middles that collude, in eight ways | `TestTwoMiddlesThatColludeCostAConnectionOnlyTime`, and its twin for a stream, which was not tried against that build | Two middles' word ends a circuit. |
| A liar inside CometBFT's rounds, which proposes two blocks or an invalid one, and votes twice | `TestALiarInsideTheRoundsNeitherSplitsNorStopsTheOthers` | Proposals are not checked. |
| An entry's and an exit's metrics | `TestVolunteers` | An exit labels a series by destination. |
| What a relay receives against its quota | `TestVolunteers` | A tenth is not booked. |
| What it receives against its cap | `TestARelayReceivesNoMoreThanItsCap` | Its grants are a hundred times too high. |
| No look-up of a destination | `bench/networks/no-lookup.sh` | A dial resolves the name first. |
| How soon deleted text goes | `TestDeletedTextLeavesTheFilesWithinTenSeconds` | Sweeps are 20 s apart. |

Two middles that pass on each other's stale cells held a small message for up to 14.7 s, in 60 seeds. The promise of one round trip is about one middle, and now says what two can do.
Eight new clients at once took an entry to 1.12 times its cap over the first 5 s, with first flights that it had not asked for. Over 20 s it keeps to the cap.

## Tests that asserted too little

| Test | Now |
| --- | --- |
| `TestCongestionAtFullLoad` | No open circuit may end, and no rule about messages break. |
| `TestFailoverAtPeak` | No sender who is hit may wait for over 5 s. The slowest on seed 3 waited 3.4 s. Idle recipients wait for their keep-alive, which is [slow-failover](slow-failover.md). |
| `TestKillsAroundTheEndOfASend`, `TestWhatTheSecondEntryCosts`, `TestRepliesToIdlePhonesBehindANAT` | Each text must arrive, and each reply within 30 s. |
| `bench/networks/no-authority.sh` | It had failed unseen since a network file without entries is refused. It now expects the refusal, and still no packet to the authority. |

A search of every test for a call that can fail it found no other.

## What CI runs

The step `scripts` has `restores.sh` and 17 scripts of `bench/networks`. Each passed seven runs in a row at a load of 57 to 131 on 32 cores. The step `peak` has the three tests of the replay that need `-failover-seed`, in virtual time.

| Left out | Why |
| --- | --- |
| `policed-uplink.sh` | It [fails one run in 80](tests-fail-by-chance.md). |
| `commands.sh` | It can meet [send-repeats](send-repeats.md). |
| `offload.sh`, `udp-half-works.sh`, `new-address.sh`, `new-port-stall.sh`, `crowded-address.sh`, `proxy-connections.sh` | They bound a rate or a wait in real time, or need much CPU. Each passed once, which does not show that it is steady. |
| `bottleneck.sh`, `beside-tcp.sh` | They bound a rate too, and the second [fails on some runs](waits-under-overload.md). |
| `echo.sh` | It passed once, in 210 s. |
| `bench/blackbox` itself | A run takes five minutes, its faults fall differently each time, and known issues can break its rules. |
| Six cases of `TestFailoverAtPeak`, and `TestCongestionAtFullLoad/attachments` | They passed, but take 85 to 145 s and gigabytes each. |
| `TestAccomplicesShareOfADay`, `TestKillsAroundTheEndOfASend`, `-tags trial` | They are long measurements. |

**What remains.** One machine cannot test what timing reveals, 400,000 circuits, 40 Gbit/s, or other operating systems. `TestKnownBugPromisesUntested` counts those marks.
