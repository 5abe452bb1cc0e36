# A download whose reader paused was reset

Status: fixed

A tester of the exit's memory, a model, found it. Forty downloads from a destination 60 ms away rested, resumed, and were then not read. Through an exit of 2 GiB, 2 ended with `ErrReset` after a pause of 70 s, and 30 did not finish after one of 110 s. Over plain TCP all finished.
It is older than the budget for sockets: before that, 3 of 40 ended after 60 s at an exit of 128 MiB. No byte was wrong, and no cut download looked whole.

**Cause.** An exit fixes the size of each receive buffer, and lowers it with the grant. A window cannot be taken back, so the kernel drops what no longer fits, and the destination resends that for as long as the client pauses. Linux gives up on a socket that its program has closed after about eight such tries.

**Fix.** Once a download has paused for 2 s, the exit watches for data that arrives and is not kept. With memory to spare, it then raises the buffer to one and a half times its largest size.
Otherwise it adds 5 KiB each time. That lets in a segment or two, which is all that most have to resend. Ordinary claims leave a quarter of the shared budget for these steps.

**Tests.** `TestAPausedDownloadTakesAllThatItWasOffered`, and `TestAPausedDownloadMakesProgressAtAnExitThatIsShortOfMemory`, which fails without the steps. On real processes, with the destination 60 ms away:

| Downloads | Pause | `memory` | Whole without the steps | With them |
| --- | --- | --- | --- | --- |
| 40 | 140 s | 128 MiB | 34 | 40 |
| 100 | 150 s | 64 MiB | 80 | 100 |
| 100 | 150 s | 128 MiB | 87 | 100, also with 1% loss |
| 100 | 290 s | 64 MiB | Not run | 100 |

**Small steps were not enough.** With 300 downloads that rested, resumed and paused for 150 s at an exit of 128 MiB, 5 were reset. A trace showed destinations that had dozens of segments to resend, and got three in every 40 s.
As many gave up after about 100 s in spite of that progress, so it seems that Linux counts from the first resending. And each step took two tries, since the first only learnt that the window was open.
Each step is now four times the last, up to one and a half times the buffer's largest size, and the exit announces it with a peek. It peeks only at unread bytes, since it would otherwise swallow a reset.
When the budget is spent, steps borrow the buffers of circuits that have not come, and the exit admits that many fewer. Large steps leave the last of the memory to those of 5 KiB.

| Version | Whole of 300 |
| --- | --- |
| Steps of 5 KiB | 295 |
| With the loan | 296 |
| With the peek too | 297, 298 |
| With growing steps too | 300 in four runs, two of them before large steps left room for small ones |

Those runs do not show that the loan was needed. `TestAPausedDownloadGetsRoomInTimeAndByItsNeed`, `TestPausedDownloadsBorrowFromCircuitsThatHaveNotCome`, `TestLargeBacklogsLeaveRoomForSmallOnes` and `TestAnnouncingRoomDoesNotHideAReset` hold the rules.

**A full exit had no room to give.** It had handed the memory of a shrunken buffer to others. A plain connection now keeps that claim until it has read as many bytes, with up to 32 KiB more for the first steps, and a pause gets the former buffer back at once.
`TestAPausedDownloadTakesAllThatItWasOfferedAtAFullExit` was the expected failure. `TestRestingDownloadsKeepWhatTheyWereOfferedAndLeaveRoomForStreams` holds the accounting. The runs on real processes were not repeated.

**Many that paused together.** A download that never had more than the least buffer took its steps from the shared reserve, which most of a full exit's circuits could spend by pausing together. The model that made the last fix saw that by reading.
Each plain connection now holds its first step from the start, and a spent budget admits fewer circuits for it. `TestAllOfAFullExitsDownloadsCanPauseTogether` holds that, with a model of the kernel.

**No second step.** Once the reserve was spent, and three quarters of the exit's places were taken or lent, such a download got no more than those 5 KiB. With the model of the kernel, 564 of 565 had no room for eight segments.
Each plain connection is now pledged 12 KiB, which is three quarters of the least buffer, and a spent budget admits fewer circuits for that too. `TestAFullExitHasRoomForAllThatTheLeastWindowsLetIn` was the expected failure.
Adding those bytes to the claim itself took too much from streams' downloads, so the reserve counts towards the pledges.
To see whether that is enough, we paused plain sockets behind a line of 30 Mbit/s with no added delay. Of 100 that had the least buffer before they connected, as an exit's do, none left its sender anything to resend. Those that got it afterwards left up to 28 segments.

**Not tried.** A low `net.core.rmem_max` may leave no room, and other systems than Linux do not report the drops. Neither was tried. Nor was it measured whether a large buffer can need more than its former size and 32 KiB, which is all that a spent exit owes it.
A destination that has given up sends nothing, so a client that resumes can wait for the exit's keep-alive, up to three minutes, before it sees the reset.

**What failed.** Shrinking a buffer only as its earlier window was used up still left 8 of 40 unfinished.
So did never shrinking a plain connection's buffer, and counting half as much again for its pause: 4 to 13 of 100 did not finish, and the fortieth download ran four times as slowly. Linux rounds a window up to its scale, so even a buffer that never shrank can drop its last segment.
The first fix went by the socket's count of drops. That includes the probes of a closed window, so every paused download took more memory, and only once.

**Cost.** Such a paused download holds more of the shared budget. Other downloads get no more than the least buffer once three quarters of that budget are taken. While a loan lasts, the exit is full sooner.
Plain connections that rest no longer give their buffers back, and together get half of the budget. Once they hold that, further plain downloads have the least buffer, and [are far slower](resting-connections-slow-downloads.md).
