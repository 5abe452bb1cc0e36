# An authority whose peer port was blocked counted as voting

Status: fixed

**Found by** the tester of the operator's tools. `status` showed four voting and one to spare, and stopping another halted agreement.

**Cause.** It took every checkpoint over HTTP, so it never lagged, and nothing asked whether its engine had a peer.

**Fix.** An authority whose engine ran without any peer while the others agreed on a block says so, and counts as not voting until a peer connects. The others' metrics follow its word.

**Test.** `TestAnAuthorityWhosePeerPortIsBlockedDoesNotCountAsVoting`.

**Cost.** Peer ports are open only around votes, so both the fault and its mending show only at the next vote. One that reaches a single peer still counts, since that passes its votes on.
