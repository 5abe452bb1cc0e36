# A waiting letter went to an inbox that the conversation had left

Status: fixed

**Found by** the tester of the fixes to sending, a model, by reading.

**How it showed.** A `send` waited for an inbox that was down, and another command moved the conversation with `--moved`. The first kept trying the old address. If the old key's holder answered there, it got the letter.

**Cause.** A call checked the reporters' keys before each write, but the inbox's only when it stored its receipt.

**Fix.** That check covers the address too. A waiting call whose conversation has another one takes back what it has written, and starts again from the file.
The tester of this fix, a model, found that a wait for replies still stayed at the old address. Every wait now looks at the address once a second.

**Tests.** `TestAWaitingLetterFollowsAnotherCallsMove` and `TestAWaitForRepliesFollowsAnotherCallsMove`.

**Cost.** A call connects once more if another has heard of the inbox's own move first.
