# A revoked token went on downloading and writing

Status: fixed

**Found by** a model that tested the guards. A download went on for 49 s after `token revoke`, and a write whose body left that late was saved. The journal also admitted that a revocation fails on a full disk, and leaves the token working.

**Cause.** A token was checked once, as its call began. And only the store said which tokens were valid.

**Fix.** Each call of a named token watches for revocations, and is broken off when its token goes. A machine that fails to store a revocation refuses the token from memory, and keeps trying to store it. The command still fails then, since a restart would forget it.

**Cost.** Each open call of a named token has one more goroutine, and reads the tokens at each revocation. What the sockets already hold of a download still arrives.

**Test.** `TestARevocationEndsItsTokensOpenCalls` and `TestATokenIsRefusedThoughAFullDiskCannotStoreItsRevocation`.
