# A client stays with a bridge that trickles

Status: fixed

**Found by** the model that tested bridges.

**How it shows.** A first bridge passes five packets a second, and a second one works. A file of 1 MB, which takes 2 s through the second, is still on its way after 20 s. Nothing is lost, and nothing goes around the bridges.

**Cause.** A bridge is judged by its links' reports. These showed about 4 kB/s, with no loss, no silence of two seconds, and no cell waiting for the path. Chat over a sound bridge reports the same.

**Fix.** Reports now say whether large packets queue. While they do, the client [times its bridge against one other](../bridges.md#a-bridge-that-trickles), and keeps the quicker.

**Tests.** `TestAConnectionLeavesABridgeThatTrickles`, and those in `internal/transport/bridge/slowness_test.go`.

**Cost.** A line under 32 kB/s shows its network a second bridge.
