# `status` called a replica both catching up and unreachable

Status: fixed

**Found by** a model that reviewed the sixth release.

**How it showed.** A replica was catching up over a line of 4 Mbit/s, and `inbox status` said both that and that it did not answer.

**Cause.** Its answer to the survey waited behind its copy for more than the survey's second. The survey then added its silence to what the other replicas had said of it.

**Fix.** A replica that has not answered counts as catching up if another replica hears it doing so, and its machine is connected. Otherwise it is unreachable. Only the problem that fits is listed, apart from a broken link to another machine.

**Cost.** A process that freezes while it catches up is called unreachable only once its peers find it silent.

**Test.** `TestNoReplicaIsCalledBothCatchingUpAndUnreachable` gives the survey such answers. The slow line itself was not tried again.
