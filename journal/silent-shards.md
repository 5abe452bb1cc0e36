# Telling a silent shard from sources that move

**Problem.** `bench/blackbox/replicas.sh 2 --users 10` twice reported a shard that gave no receipt for over 3 s, although the new leaders had come after 2.1 and 2.3 s. Those shards had three sources and one. The sources of a machine that is cut off need about 3 s to move, and the record does not say which sources a machine had.
With 30 sources in six shards, about one such fault in seven leaves some shard with only the victim's sources. So the checker was wrong.

| Option | Result |
| --- | --- |
| Excuse a silence whenever no more sources were late than the victim had | The checker would no longer time the shards at all. |
| Time the audit's lists | Reads can go on while commits wait, and a stream is listed too seldom. |
| **Write to every shard through each machine, four times a second** | Chosen. A write at a machine that was not struck must end within 3 s, even if the victim had most sources. |

The rule about receipts stays for shards with twelve sources or more. In ten pauses and cuts on a busy machine, the slowest write of each kind of fault took 2.2 to 2.8 s, and the slowest source 2.4 to 5.3 s.

The first form of the rule also timed writes while all replicas were current. On four cores that also ran five other networks, one such write took 3.2 s. That is no failover, so only writes during one machine's fault are timed.

Writes between faults [have since been timed again](tests-replaced-after-81d37841.md#a-fifth-reading), as the old rule had timed receipts then. A busy machine has `--untimed`.
