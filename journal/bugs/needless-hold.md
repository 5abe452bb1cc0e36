# One bad disk can hold an inbox that has lost nothing

Status: open

**Found by** the simulation's storms, and traced by a model that wrote none of the replicas.

**How it shows.** The inbox is held as one that has gone back, and needs `inbox resume`, although only one machine went back and every write is there. It takes an old or empty disk while another replica of its shard is a newcomer that has yet to be filled (`TestKnownBugNeedlessHold`). The storms allow that.

**Why it is left.** A replica that [finds two bad disks](../remembering-decisions.md) must hold, and here it sees what two would show. A needless hold costs time, and a missed one gives wrong answers.

**A second case is fixed.** A machine returned to a snapshot of its memory from when its replica was still empty, and a peer had since rebooted or been replaced. That peer's passes had begun again at zero, so those in the snapshot were ahead, and it concluded that it had gone back itself, beside an empty disk. Rare storms failed so.
A series of passes now begins at a random place, and only a later pass of the same series is evidence. Two series still overlap once in 256 times, and a snapshot that is over two years old gives no such evidence (`TestAnEmptyReplicaThatGoesBackPastAPowerCutCausesNoHold`).
A wrong guess was that the holding machine had gone back earlier, and found that out late. It had never gone back.

**So is a third,** which `TestSimulatedStormsWithKillsInStarts` found. A mended disk kept its doubt until the next tick, so after a kill in that moment, the next bad disk looked like a second. The doubt now ends with the sync that mends the disk.
