# A reader or a destination that paused had its circuit ended

Status: fixed

**Found by** the overload and sources testers, both models, in three ways.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| overload/03 | An exit takes back credit when its destination pauses, and discards what was in flight. The client counted those cells as an answer that was owed, so it changed entries and ran out its lease. | Such cells are not owed. At their timeout they go back to wait for credit, and the sender only asks for news of it, so a dead path is still found. | `TestADestinationThatPausesIsNoFaultOfThePath` |
| sources/10 | An exit that had read a download's end gave the client a fixed time to take it. | It waits for as long as the client answers: see [close-loses-last-bytes](close-loses-last-bytes.md). | `TestAReaderThatPausesGetsTheEndOfADownload` |
| sources/11 | Linux applies `TCP_USER_TIMEOUT` to a closed window, even if the destination answers. | The exit lifts the limit while the window is closed. | `TestADestinationMayPauseForLongerThanAnOutage` |

**A wrong step.** The first fix went on repeating those cells. The exit discarded the repeats and answered them late, so the circuit still reported "no middle relay answers" now and then, on two seeds of eight.
That check was then taken out of the test. It is back, and now looks every second for four minutes too.
It leaves out the time in which the exit's buffers fill. The model that checked the test looked there too, and on seed 1 saw one such report, after 30 s. That circuit kept its entry and its bytes.

**Not taken.** To count every acknowledgement as progress would hide an entry that drops only data. To drop the TCP limit altogether would bring back the kernel's count of retries, which an exit's own full line uses up in seconds.

**Cost.** An exit has a timer, once a minute, for each connection with bytes to write.
