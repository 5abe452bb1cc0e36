# The baseline

Commit `3192bc9f962937cc2b5bec84987d67a616d81204` is the first in which a whole
network ran both the testnet's and the referee's `peak` to the end, with the first review's bugs
fixed. It comes before any speed work except one thread a relay. The README came later.

`lanternpost testnet run peak --json FILE` (seed 1), on 18 cores of a 32-core virtual machine whose
other cores were busy. The machine was 69% busy and senders woke 9.9 ms late (p99), so the waits
are higher than on a quiet one.

| wait (ms) | count | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| small, warm | 85,263 | 313 | 791 | 964 |
| small, cold | 150 | 787 | 1,840 | 2,150 |
| attachments | 2,669 | 798 | 4,970 | 7,540 |
| distance alone, over each path's shortest leg | | 208 | 620 | |

All 88,082 messages were stored once and in order. Goodput was 190.6 of 193.4 Mbit/s offered, at 4.69
wire bytes per payload byte. Link use was 22, 38, 49 and 43% for relays of 1-5, 5-20, 20-100 and
100+ Mbit/s. Relays refused 133 builds as overloaded, and six circuits gave up on an exit that was alive.

[the second release's figures](second-release.md) has this commit's figures on the referee, from a quiet
machine, beside the current ones.
