# `authority replace` before the founding said that relays would follow

Status: fixed

**Found by** the tester of the operator's tools, with the script tester-operator/08. One of three founders was replaced, and no consensus came.

**Cause.** Before the first consensus no quorum can sign a handover, so relays cannot follow, and must not. The command said that they would, before it had looked for a consensus.

**Fix.** The command and the manual say to give every relay the new network file. The script founds the network once it does so.

**Test.** `TestReplacingAFounderSaysThatRelaysNeedTheNewFile`.

**Cost.** None.
