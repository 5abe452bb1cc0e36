# Old replies come again after some restores

Status: open

**Found by** the project's own black-box check (the script sources/k9), and by the model that tested operators' tools (operator/11).

**Cause.** A source remembers 32 series of replies, and a state from before version 3 remembers only its last reply. A restored store may hold a reply from beyond that, which it does not have as kept.

**Fix.** None. That store looks the same whether the source has had the reply, or another under its number from a copy that is gone. Telling them apart at any depth needs state that grows with every series, and an old state has none to give. So the reply is repeated, with the warning `RepliesMayRepeat`, since the other choice skips one.

**Test.** The two scripts show it, and `TestASourceWarnsOfRepeatsOnlyBeyondWhatItRemembers` holds the warning.

**Cost.** None.

**Tried or rejected.** A Bloom filter would bound the state, but each false match would skip a reply. A higher limit only moves the bug, and the state must stay under 4 kB.

`TestKnownBugRepliesRepeat` shows what stays open.
