# Slow commits starved the busiest streams, while files went on

Status: fixed

**Found** in [a slice of the full network](../worst-day.md#a-slice-before-the-next-full-run), and traced from its records.

**How it showed.** After a zone's outage, receipts' p99 was 62 s, and it stayed in the tens of seconds for the minute that was left. The median was back near a second, nine attachments in ten took under 7 s, and the replicas had CPU to spare.

**Cause.** Commits had come to take several hundred milliseconds, since two machines did the work of three, and then refilled the third. Three rules then gave chat less than it was offered.

1. A [line](../lines.md) gave a shard what it had saved in 250 ms, and 256 KiB. Where a turn takes a second, that is some 330 messages a second, however idle the machine. Turns go round the streams, so the busiest took all of the shortfall.
2. A commit took only a third of a megabyte of chat, unless its files cost no time.
3. Files give way once chat is late in the store, but the backlog was in the lines. And a shard compared its commits with its own without files, which the other shards' files had made as slow.

We had guessed at a replica that never catches up, and at sources' repeats. Neither showed.

**Fix.** A leader that uses under 88% of its CPU says so, and every process then gives its shard 750 ms of work. A commit may take a megabyte of chat once one without files takes 25 ms.
While chat spends half a second in a machine's store, a shard's files rest for as long as they have added to a commit, times the number of that machine's shards with files.

**Method.** Three processes with six shards served `bench/inbox users --count 3000 --files 120`, whose sources were 200 ms away. The first was paused from second 10 to 30, and then started as after a reboot.
The narrow lines had round trips of 30 ms and lost 1%, with 5,000 messages a second. In the last case the third process was stopped for half of the time, in spells of up to 0.5 s, with 8,000. These are single runs on a busy host, and the new build judged only its own use of the CPU.

| Receipts' p99 in each 10 s from the return, s | Before | After | Files' median and p99 before, s | After |
| --- | --- | --- | --- | --- |
| Uplinks of 220 Mbit/s, which cannot carry it all | 13, 22, 19, 11 | 2.6, 2.7, 2.4, 1.8 | 9, 46 | 11, 60 |
| Uplinks of 330 Mbit/s | 2.0, 1.5, 1.2, 1.0 | 1.5, 1.4, 1.3, 1.1 | 2.9, 10 | 3.5, 15 |
| A starved third | 22, 17, 9, 5 | 11, 5, 1.7, 2.0 | 4.7, 36 | 6.6, 36 |

**What failed.** With files resting from waits of 250 ms, their p99 at 330 Mbit/s was 39 s, and chat gained little. A rest that was a time, and no debt, cost slow replicas every other commit of files.
Commits without files also let the next one's files grow, which left receipts' p99 at 4.8 s.

**Cost.** Files are slower while chat is late, as the table shows. Where the disk or the network limits a leader that has CPU to spare, a call can spend half a second more in its store. Other programs that fill the machine's CPU bring the first rule back.

**Tests.** `TestChatKeepsUpWithSlowCommitsWhileTheirLeaderHasCPUToSpare`, `TestALineHearsWhetherAnotherLeaderHasCPUToSpare` and `TestFilesGiveWayToLateChatOnlyWhereTheyAreWhatDelaysIt`.
