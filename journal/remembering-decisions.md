# Replicas remember what was decided

**Problem.** The guard bears one bad disk. With two, [both copies of a write could go](bugs/both-copies-go-back.md), and the shard served on although the third replica had heard of that write.
The third dropped what it knew as it went out, since a floor that no log reaches would stop the shard for good.

**Rule.** Replicas remember how far the shard and each peer had come. If the logs have fallen back from that further than one bad disk explains, the next leader [holds the store](holds.md) before it serves.
No vote or commit rests on this memory, so the protocol and its model are unchanged. The code is in `decided.go`.

| What is remembered | The evidence | Tests that fail without it |
| --- | --- | --- |
| The latest entry that was committed or heard of. Every frame carries it, and the token and the log keep it. | A leader commits a history without that entry. | 14 |
| What each peer had committed | A replica that was out finds that both peers lack that, or are empty. A peer whose token shows that some log has all that it had does not count. | 5 |
| That entry as it was when this replica last took part | Both peers say that [their pair began before it](bugs/third-forgets-what-it-knew.md). | 1 |
| That this process has gone back | A peer is empty. | 1 |

A third that has heard of an entry which neither peer has now goes out, so that a leader can be elected and hold. Before, it waited until its next pause.
Each change of the latest entry costs one more write to memory, and each frame has 32 more bytes.

## Options

| Option | Result |
| --- | --- |
| Keep the floor for good | Nothing is served wrongly, but all three run and no command can end the wait. Not built. |
| Compare the peers' ends with that entry as a replica comes in | The two answers are of different times, so one bad disk after another could look like two. Two peers can also go on without the third's coming in. Not built. |
| **Compare at the commit** | Chosen. With one bad disk every leader has every decided entry, so this needs no timing. |
| Sync what was heard of | Before the answer, it would make each commit wait for the slowest disk. It is now [synced soon afterwards](bugs/third-forgets-what-it-knew.md). |

## What failed

- A later entry first replaced the remembered one at once. A follower that heard of the new leader's first entry then told the leader of that, just before the leader would have compared. Each replacement is now compared too.
- A process that had gone back first needed two sound peers. Its peer can take the same passes as a sign that it has gone back itself, so one fault looked like two. The storms found that, since they now fail on any hold that one bad disk causes.
- What a peer had committed was first remembered for as long as the process ran. After a hold and `inbox resume`, both logs were still short of that, so a later pause of the third held the inbox again. A replica that counts now forgets it (`TestOneLossCausesNoSecondHold`). In 2,000 of the storms below, that spared 8 needless holds and no needed one.

## Storms with two bad disks

A model that wrote none of these rules added `TestSimulatedStormsWithTwoBadDisks`. Two machines go back within a second, among kills, pauses and cuts, and the third may be a newcomer.
No answer may lack what the third has heard of or committed, unless the shard is held first. Without the holds, 26 of 200 storms of an early draft failed.

| Outcome, in seeds 0 to 1,999 | Storms |
| --- | --- |
| The shard serves, with every confirmed write. | 1,110 |
| It is held, and a write is gone. | 535 |
| It is held, and nothing is gone. | 244 |
| It stops without a hold. All three replicas are empty, or a snapshot has taken one's state past the end of every log. | 106 |
| It serves without a write of which the third [had no sign](bugs/every-copy-is-gone.md). | 5 |

## Cost and remainder

A shard [may be held although nothing is gone](bugs/needless-hold.md), if two of its replicas are empty or old and the third was out. A newcomer that has yet to be filled counts as empty. That happens in 2 to 9% of the storms with moves, and in at most 1% of the others. The storms fail on any hold without a bad disk or memory.

Two machines that both go back with their memory can pair up while the third is away. The hold then comes with the third's return, [also if they have cut their logs since](bugs/third-forgets-what-it-knew.md).
If no live replica knows anything later than the snapshots, [nothing can tell](bugs/every-copy-is-gone.md).
