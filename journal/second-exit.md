# Files that wait at a full exit

**Problem.** A [second exit](balance.md#a-second-exit-for-files) left three goals for attachments' p99 unmet. They were 0.8 of dadca897's at load 0.8, and with two exits for all, 14 s there and 8 s with seven lines halved.

    go run ./bench/replay -messages -files-at-once [-two-exits] -load 0.8 -seed N peak

The halved runs are at load 0.5, with half the lines of relays 3, 5, 13, 23, 33, 43 and 53. For these comparisons we patched each build to give a user the same exits and middles. Entries were still drawn anew, and each figure is one run.

## What is possible

A throw-away flow model of the same scenarios' exits gave these mean p99s over 40 seeds, in seconds. It is optimistic, and at 50 lines it was quicker to write than the earlier model would be to keep.

| Rule | Slow exits have a second | All have | All have, and lines are halved |
| --- | --- | --- | --- |
| No second exit | 13.7 | | 26.6 |
| A file takes the exit with fewer | 12.5 | 9.6 | 11.5 |
| It takes the one that should end it sooner | 12.9 | 8.6 | 7.2 |
| And a file that lags moves | 12.4 | 8.2 | 5.2 |
| Pieces take both | 12.7 | 5.6 | 2.1 |

So by default no rule comes near 0.8, and a second exit for a fifth of the users gave 12.3 at best. At this load the large exits are nearly full too.

## Sharing a circuit was a wrong guess

We had blamed small files for sharing one circuit. With the same draws, on seed 1, dadca897 gave 21.0 s and sharing 21.6. A circuit for each MiB gave 21.7, and for each 256 KiB 21.4.
With two exits and halved lines those gained up to an eighth. So small files still share. The other rule is in the commit "Give each megabyte of small files a circuit, and choose exits by speed".

## Two exits

| P99 in seconds | Halved, seeds 1 and 2 | The same for 30 s | Load 0.8 for 20 s | Its wire bytes for each of payload |
| --- | --- | --- | --- | --- |
| The exit with fewer files | 26.9, 25.8 | | | |
| The one that should end it sooner | 18.7, 15.8 | 17.4 | 10.4 | 4.69 |
| A transfer moves after one slow second | | 14.7 | 15.3 | 5.49 |
| And its old circuit drops what it holds | | 8.9, 6.8 | 11.7 | 5.03 |
| **It goes by its mean rate, over 2 s or more** | | | 9.8 | 4.75 |

A move needs no new format. The transfer redials by the other exit and sends again what has no answer, as after a failure. With only one move allowed, a file that left a busy exit for a shrunken one took 94 s, so it may come back.
Only `TwoExits` moves files, since the model shows no gain by default, and a slow line pays a handshake for finding that its exit was not the cause.

A relay that slows its rival can now send more bytes to its accomplice. The [price](balance.md#a-second-exit-for-files) already counted all bytes of such a term, and no move meets a third exit.

## On new seeds

| P99 in seconds | Goal | 9711 | 9712 |
| --- | --- | --- | --- |
| Load 0.8, where dadca897 gave 25.6 | 20.5 | **27.4** | |
| With two exits | 14 | **16.7** | **14.03** |
| With two exits and halved lines | 8 | **10.1** | 7.7 |

Bold figures miss. Small messages' p99 at load 0.8 was 4.6 s on seed 9711 against dadca897's 1.9, and 1.1 against 2.1 on seed 1. With two exits it was 2.4 and 3.2. We have not traced that.

We later ran the defaults at load 0.8 once on each of three more seeds, without pinning exits. The new build was "Let a backup from before the upgrade vouch for what it holds", and dadca897 had only `-files-at-once` added to its replay.

| P99 in seconds | 9901 | 9902 | 9903 |
| --- | --- | --- | --- |
| Attachments, dadca897 | 41.8, and 14 did not arrive | 28.9 | 17.6 |
| Attachments, now | 36.7 | 22.9 | 22.7 |
| Small messages, dadca897 | 1.6 | 1.7 | 1.2 |
| Small messages, now | 1.0 | 1.4 | 1.3 |

The attachments' mean is 0.93 of dadca897's, where the model gave 0.91 and the goal is 0.8. The seeds differ by far more than the builds do. In the model only two exits for all reach the goal, and that doubles exposure.
