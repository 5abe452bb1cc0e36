# An upload to an inbox that stalls takes a phone past 25 MB

Status: fixed

**Found by** CI, in which `TestPeakMemoryWith6000Relays` once read 26.2 MB.

**How it showed.** Only beside other tests that kept the disk busy. Holding back the inbox's answers for 3 s in mid-upload repeated it: 14 of 24 runs on 12 threads reached 25 MB.

**Cause.** A transfer's window was 2 MiB plus what it had lately moved, and that second part faded only when an answer came. So an inbox that stopped answering left the window at its widest, and the phone kept 4.3 MB of chunks. Go doubles what is live to set its next heap goal.

**Fix.** The window fades with time, and starts at 1 MiB. With the same stall, the median of 24 runs fell from 25.0 MB to 24.4 by the first change, and to 23.9 by both. The worst was then 25.0.

**Wrong guesses.** Syncs that are slow from the start do not show it, since the window never grows. Giving the app two threads only hid it.

**Test.** `TestAWindowHoldsLittleForAnInboxThatStopsAnswering`. `TestPeakMemoryWith6000Relays` gives the app eight threads, as a phone has. It took the host's number before, so it was easier on two cores and failed by chance on 32.

**Cost.** A large file on a fast and distant line needs one more round trip to open its window. We did not time that.
