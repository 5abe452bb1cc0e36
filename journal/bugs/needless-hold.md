# One bad disk can hold an inbox that has lost nothing

Status: open

**Found by** the simulation's storms, and traced by a model that wrote none of the replicas.

**How it shows.** The inbox is held as one that has gone back, and needs `inbox resume`, although only one machine went back and every write is there. It takes one of these.

- A machine returns with an old or empty disk while another replica of its shard is a newcomer that has yet to be filled. The storms allow that.
- A machine returns to a snapshot of its memory from when its replica was still empty, and a peer has since rebooted or been replaced (`TestKnownBugNeedlessHold`).
  The passes that it holds are then ahead of that peer's, so the peer concludes that it has gone back itself, beside an empty disk.
  The storms do not allow that, and so fail on a rare seed: 91000139 of `TestSimulatedStormsWithCleanStops/going_back`, and 91001723 of `TestSimulatedStormsWithMoves/going_back`.

**Why it is left.** A replica that [finds two bad disks](../remembering-decisions.md) must hold, and in both cases it sees what two would show. A needless hold costs time, and a missed one gives wrong answers.

**A wrong guess** was that the holding machine had gone back earlier, and found that out late. In both seeds it had never gone back.
