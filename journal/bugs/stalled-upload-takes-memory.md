# An upload to an inbox that stalls takes a phone past 25 MB

Status: fixed

**Found by** CI, in which `TestPeakMemoryWith6000Relays` once read 26.2 MB.

**How it showed.** Only beside other tests that kept the disk busy. Holding back the inbox's answers for 3 s in mid-upload repeated it: 14 of 24 runs on 12 threads reached 25 MB.

**Cause.** A transfer's window was 2 MiB plus what it had lately moved, and that second part faded only when an answer came. So an inbox that stopped answering left the window at its widest, and the phone kept 4.3 MB of chunks. Go doubles what is live to set its next heap goal.

**Fix.** The window fades with time. With the same stall, the median of 24 runs fell from 25.0 MB to 24.4, and 5 reached 25. The rest is the window's first 2 MiB, and no document promises 25 MB.

**Wrong guesses.** Syncs that are slow from the start do not show it, since the window never grows. Giving the app two threads only hid it.
A first window of 1 MiB saved another 0.5 MB. We took that back after an upload of 32 MB ran out of its minute beside a busy disk, though we did not show that it was the cause.

**It came back** as the program grew: on a crowded host, 6 of 16 runs reached 25 MB. The upload makes no garbage, but it had up to 1.9 MB under way, as chunks and again as cells, where 0.4 would have filled its path.
So an upload whose quickest answer took under 600 ms now has that part of its window, and at least a quarter. Sixteen runs then had 23.1 to 24.5 MB. On a near path a large upload reaches its full speed later, which we did not time.
A first window of 1 MiB for all transfers still reached 25.3 MB, and kept twenty downloads from travelling together. A bound of 200 ms changed nothing, since the inbox gathers pieces for 100.

A quarter of a megabyte of compiled patterns stayed in every app's heap, and they are now [compiled at their first use](../../internal/base/lazy/lazy.go). In ten pairs of runs on two cores, the peak went from 22.5 to 24.2 MB to 22.4 to 23.8, and its median from 23.5 to 23.0.
With the test's process stopped for two thirds of the time, it is 23.5 to 25.1, so the test can still fail on a starved machine: its answers then look far away, and get the whole window. The program and the C library are 13 MB of the peak, and two consensuses 2.1, which Go doubles.

**Test.** `TestAnUploadsWindowFitsItsRoundTrip` and `TestAWindowHoldsLittleForAnInboxThatStopsAnswering`. `TestPeakMemoryWith6000Relays` gives the app eight threads, as a phone has. It took the host's number before, so it was easier on two cores and failed by chance on 32.

**Cost.** An upload to an inbox whose syncs take over a second is slower. We did not time that.
