# Authorities on lost disks

**Problem.** Three of four authorities, started on copies of their disks from five epochs earlier with the fourth down,
signed epochs 3 to 7 a second time (real processes, commit 8b727a2). That is beyond f, but it is what a shared backup
job does after one outage. Each had asked a quorum whether anyone was ahead, and the quorum was the three of them.

| option | trouble |
| --- | --- |
| After a start, wait for every member | One dead authority and one restart stop the network. Four old disks still fork. |
| Refuse a disk whose last epoch is long past | Rests on a clock, and an honest outage looks the same. |
| Tell a copy by its inode or change time | Misses block snapshots, and refuses an honest move. |
| Ask the relays for the newest signed header | Taken. A header proves itself, so one honest relay is enough and liars can only keep quiet. It rides on the handshake that already tests each relay. |

With it the same three said "epoch 6 was signed, but its disk ends at epoch 2", signed nothing and answered no one.

Two details keep a hostile relay from using this to stop a healthy network. A header counts against the epoch that is
*decided*, not the one published, since anyone can assemble one from the signature ballots a moment early. And it must start
later than the authority's newest, or a header from a history given up under the same keys would block for ever.

**Votes in mid-block.** An empty disk forgets its lock. Sitting out the undecided block is safe, but with one other member
down it stops the log after every restart, since no start can be told from a restore. So members show each other the
votes they hold, and a member refuses only what contradicts those. A vote that no answering member holds stays unknown,
which no protocol on 3f+1 members can avoid.

**A full disk.** CometBFT logs a failed write, keeps the error in its buffer, and never votes again: two authorities
stayed at epoch 2, "voting", through three later tries. Any file error now stops the reactor, which is rebuilt from the
checkpoint once that can be written. The same runs resumed each time.

**Block time.** CometBFT's own tolerance compares with the local clock, also for blocks that are agreed already, so an
authority a minute slow could not open its checkpoint. The bound is applied to proposals alone, against the members' median clock.
