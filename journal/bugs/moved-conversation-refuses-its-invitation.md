# After `send --moved`, the source's own invitation is called another inbox's

Status: fixed

**Found by** the tester of sealed tips, a model.

**How it showed.** A source followed its inbox with `send --to NEW --moved`. `replies` and `open` then refused the invitation, and advised a command that went back to the dead address.

**Cause.** A move on the source's word did not remember the address that it left, as one on the inbox's word does.

**Fix.** It remembers that address if the key stays and the inbox has ever answered.

**Test.** `TestAConversationThatHasMovedStillTakesItsInvitation`.

**Cost.** None.
