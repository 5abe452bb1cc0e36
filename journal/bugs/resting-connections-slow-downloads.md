# Resting plain connections slow an exit's later downloads

Status: partly fixed

**Found by** the referee, on which `peak` for 20 s left one attachment unanswered on each of seeds 7704 and 7706.

**How it shows.** A plain or SOCKS5 download crawls through an exit whose line is idle. Nothing hangs, and nothing is lost. Uploads and message streams are not affected.
In five more runs of those seeds, the slowest attachments were downloads. In the four that we traced they all crossed the largest exit, of 170 Mbit/s and 190 ms from the destinations.
The destination's kernel showed a receive window that stayed at 6 to 25 kB, which is 30 to 130 kB a second.

**Cause.** A window cannot be taken back, so a plain connection [keeps its buffer's memory while it rests](paused-download-is-reset.md), and all such claims share half of a budget. At the largest default `memory` that half is 167 MiB.
A distant download claims megabytes, so that exit's half was spent within 7 s of the first send. Later downloads kept whatever buffer they had, down to the least of 16 KiB. 81d37841 has the same rule.

**What helped.** Once the others hold a quarter of the budget, a claim now gets at most 384 KiB. In the unit test the least buffer then comes after 283 resting downloads, and not after 110.
The price is that a download in that second quarter has a window of about 120 kB, where it could have had 2 MB.

These are single runs on seven cores of a busy machine. The referee called those with a star invalid.

| Attachments, in seconds | P99 on 7704 | P99 on 7706 | The longest on either |
| --- | --- | --- | --- |
| Before | 18.9\*, 14.5, 11.8\* | 12.3, 10.9\* | 55 |
| No claim is kept at rest, which would let paused downloads be reset again | 6.5 | 6.8\* | 9.9 |
| **At most 384 KiB of the second quarter** | 4.3 | 4.1\* | Under 9 |

We chose the limit on those seeds. On a new one, 7791 for 60 s, the p99 was 7.9 s before and 5.1 after, in invalid runs. Its slowest files were at smaller exits in both, so that gain may be chance.

**Wrong guesses.** We first suspected a large file on a slow exit, and a relay's limit for bulk. But no file has over 2 MB, and in 30 replays of the two scenarios the longest took 16 s.
The replay cannot show this bug, since its TCP drops nothing that a window has let in, and so keeps no claims.

**A loan.** With 283 connections resting, that exit had 38,000 places for circuits, whose memory for sockets lay unused. A plain download that the budget cannot give the usual buffer of 128 KiB now borrows it from those places, until half of them are taken or lent. Every offered byte still has its memory, so no paused download is put at risk.
The least buffer now comes after 3,016 resting downloads in the unit test, and the connections that are open by then keep theirs. The price is that such an exit admits up to half as many circuits, until those connections close.
Refusing plain connections past that point was rejected, since resting ones may stay for ever, and an exit of 128 MiB would soon take no more.

**Why it stays.** The limit and the loan only put it off. A cure must let resting connections share their memory, and still find room for all that they were offered if their clients pause together.
No cure can do both. An exit cannot know that a download is about to end, so each ends with its last window open, and the offered bytes grow with the number of resting connections.
An exit can keep later windows small, as it does, or offer more than it has and risk [resets](paused-download-is-reset.md). Slowness is the lesser harm, and it ends when those connections close.

**Test.** `TestKnownBugRestingConnectionsSlowDownloads`. `TestLargeBuffersAtRestLeaveRoomForMoreDownloads` and `TestRestingDownloadsBorrowFromCircuitsThatHaveNotCome` hold what has been gained.
