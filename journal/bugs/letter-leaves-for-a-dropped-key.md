# A letter leaves for a key that the source has dropped

Status: fixed

**Found by** the tester of the source's commands, a model.

**How it showed.** A letter for alice and bob waited in `Flush` while the inbox was down, and `--new-reporters` dropped alice. When the inbox came back the letter left, and her key opened it. A waiting or uploading `send` did the same.

**Cause.** The readers were compared with the conversation's keys only as a letter was opened. Its stream then tried for as long as the call lasted.

**Fix.** The stream asks just before each write whether its letters may still leave, and the call asks every second while it waits. That reads the conversation's file if it has changed. A conversation that is forgotten stops its letters in the same way. Bytes that were written before the change are [called back](offline-letter-leaves.md), though [not from every buffer](buffered-letter-leaves.md).

**Not taken.** A timer alone loses the race against an inbox that comes back just then, or in a process that has been suspended.

**Test.** `TestNothingLeavesForAKeyThatIsDroppedMeanwhile`.

**Cost.** One `stat` for each write, and one more reading of the file after each of its changes.
