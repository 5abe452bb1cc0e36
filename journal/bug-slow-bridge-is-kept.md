# A client stays with a bridge that trickles

Status: open

**Found by** the model that tested bridges.

**How it shows.** A first bridge passes five packets a second, and a second one works. A file of 1 MB, which takes 2 s through the second, is still on its way after 20 s. Nothing is lost, and nothing goes around the bridges.

**Cause.** A bridge is judged by its links' reports. These showed about 4 kB/s, with no loss, no silence of two seconds, and no cell waiting for the path. Chat over a sound bridge reports the same.

**Test.** `TestKnownBugSlowBridgeIsKept`.

**What a fix needs.** Reports would have to carry the queue's delay. A slow line shows that too, so the client would have to time another bridge and keep the quicker, which shows a slow user's network more of its bridges.
