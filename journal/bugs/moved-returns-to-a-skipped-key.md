# `--moved` took a conversation back to a retired key

Status: fixed

**Found by** a tester of the source's commands, a model, from reading.

**How it showed.** An inbox changed its key twice, and a conversation went straight to the third. `--moved` with the second key then made it trust that one, which may have been retired because it was stolen.

**Cause.** A key that the inbox has given up stands for its present one, but a conversation remembered only those that it had used.

**Fix.** It also remembers the keys in between, which the handshake has proved. A tester of that fix, a model, found that the address given with `--moved` was then refused in the next command, so that is remembered too.

**Test.** `TestMovingLeadsBackToNoKeyThatTheConversationHasSkipped` failed before.

**Cost.** Those keys count towards the 16 that are remembered. Nothing shows the keys that an earlier release has skipped.
