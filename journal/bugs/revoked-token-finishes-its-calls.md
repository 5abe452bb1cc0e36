# A revoked token went on downloading and writing

Status: fixed

**Found by** a model that tested the guards. A download went on for 49 s after `token revoke`, and a write whose body left that late was saved. The journal also admitted that a revocation fails on a full disk, and leaves the token working.

**Cause.** A token was checked once, as its call began. And only the store said which tokens were valid.

**Fix.** Each call of a named token watches for revocations, and is broken off when its token goes. A machine that fails to store a revocation refuses the token from memory, and keeps trying to store it. It also notes it in the user's settings, which may be on another disk. The command still fails then, and says that a restart may forget it.

A model that tried this fix found two faults in it. `token list` hid a token that was refused only from memory, so the revocation looked done. And each failed try woke the next, which wrote 22,000 lines a second to the log. The list now shows such a token, and a failed try is repeated only after ten seconds. On a crowded machine its test also showed that a handler could renew its deadline just after the call was broken off, and so go on for a minute. The deadlines now stay in the past.

**Cost.** Each open call of a named token has one more goroutine, and reads the tokens at each revocation. What the sockets already hold of a download still arrives.

**Test.** `TestARevocationEndsItsTokensOpenCalls` and `TestATokenIsRefusedThoughAFullDiskCannotStoreItsRevocation`.
