# CI's time

## The problem

CI took about 20 minutes on 32 quiet cores, and may take 15. One run of 8370ebd8, which shared its last nine minutes with other work, took 1,440 s:

| Part | Wall | CPU | Cores that it had |
| --- | --- | --- | --- |
| `install` | 16 s | 176 s | 32 |
| `test` | 211 s | 2,938 s | 26 |
| `race` | 642 s | 2,399 s | 26 |
| `alone` | 32 s | 85 s | 26 |
| The daemons, beside those three | 485 s | 756 s | 6 |
| The steps that only compute | 539 s | 6,300 s | 32, shared |

So the race detector kept 26 cores for eleven minutes and used four. Its tests wait in real time: the inbox's took 289 s, and then the library's 242 s.

## The rule

A step in real time has cores that no other step uses, since a relay sheds files once the cores in its mask are full. Such steps may run side by side.

| Change | What it gains by itself, from the times above |
| --- | --- |
| The inbox's and the core's tests under the detector run side by side, on ten cores each. | About 240 s. |
| The replay's seeds take the six cores that are left meanwhile. | 1,760 s of CPU leave the end, which is 55 s. |
| The replay under the detector is in virtual time, and runs with the steps that compute. | About 50 s. |
| The replicas' storms play as many seeds at once as there are cores, where it was four. | They had been the last to end, with five cores in use. |
| `install` compiles all tests, and exact builds are made on the cores of virtual time. | No time. Tests in real time no longer start beside the compiler. |
| The library's tests under the detector follow the other packages', and the Java app runs with the daemons. | No time. Both had shared their cores. |

## The result

CI took 727 s on 32 cores at 79e28e0c9.

| In turn | Wall | Beside it |
| --- | --- | --- |
| `install` | 26 s | |
| `test` | 208 s | The daemons, which took 513 s and went on beside the next row |
| `race_inbox` | 318 s | `replay`, 299 s, and `race_core` |
| `alone` | 31 s | |
| The steps that only compute | 141 s | |

That run failed in `test`, which still ran to its end, and in `race_core`, which [crashed](race-detector.md) after 76 s and so left out the library's tests.
Those had taken 242 s in the earlier run, which would end `race_core` at about the same time as `race_inbox`.
A whole run of 1f7998d2 then passed in 893 s, of which `race_core` took 350 and `race_inbox` 360. That is only just under 15 minutes.

## Rejected without a trial

- *The computing steps at the lowest priority on all cores.* Relays would see a full machine, which [has failed CI before](chance-failures.md#on-a-host-that-takes-half-of-the-cpu).
- *More tests at once in a process under the detector.* Its pauses stop the whole process, and replicas take them for faults.

With fewer than 32 cores the steps run in turn, since a part of them would be too small for tests in real time.
