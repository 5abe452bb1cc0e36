# A restore did not start with two restored replicas

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** With one machine dead, the other two waited for `resume --without`, whose condition the manual says that they do not meet.

**Cause.** Every start without a token waits for both peers.

**Fix.** Two unused replicas of one restore go on without a third that is silent after five seconds. A restore gives up whatever that one has, and its store is held in any case.

**Cost.** None. A third that comes later catches up.

**Tests.** `TestTwoRestoredReplicasBeginWithoutTheThird`.
