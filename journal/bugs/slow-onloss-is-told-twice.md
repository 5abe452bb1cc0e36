# One loss was told twice if OnLoss took over 30 s

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** `OnLoss` showed a dialog. Another call met the same loss, and told it again.

**Cause.** A call went ahead without its turn after 30 s, and could not tell a suspended program from one that waited for its user.

**Fix.** The telling has a turn of its own, whose holder beats a pulse. Others go ahead only after 30 s without a beat.

**Cost.** A call that meets a loss waits for as long as another is in `OnLoss`, or until its context ends.

**Test.** `TestATurnThatWaitsForAUserIsPassedOnlyIfItsHolderIsSuspended`
