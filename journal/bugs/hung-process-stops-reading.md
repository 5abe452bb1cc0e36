# A hung process stopped reading at another that shares its folder

Status: fixed

**Found by** the tester of the operator's tools, a model.

**How it showed.** Two processes ran from one folder, on two databases. One was paused while it wrote `cursors.json`. At the other, `GET messages` gave no answer in 100 s, each time.

**Cause.** Each write of the ledger waited a minute for each of two locks, which the paused process held.

**Fix.** One lock now covers the ledger's files. A process waits 2 s for it once, and then only tries it, until it is free. What it could not write stays in memory, and goes with the next page, sweep or stop. `cursors.json.unread` has one writer, and takes no lock.

**Test.** `TestAProcessThatHangsWithTheLedgerStopsNoReading` took eight minutes of virtual time without the fix.

**Cost.** While the lock is held, a kill takes what the process could not write, and a restore can then repeat messages.
