# A `send` goes on after its conversation is forgotten

Status: fixed

**Found by** the testers of the reporters' desk and of disk faults, both models.

**How it showed.** A sealed `send` said that its copy was damaged, and that a repeat would deliver nothing twice, though that would be a new source's. One that was still sealing could leave its envelopes behind.

**Cause.** A send looked at the conversation's file only when it had a receipt to record.

**Fix.** It [looks before each write](letter-leaves-for-a-dropped-key.md), and after any failure. It removes its envelopes as it ends if the file is gone.

**Test.** `TestASendStopsOnceItsConversationIsForgotten` and `TestASendLeavesNoEnvelopeOfAForgottenConversation`.

**Cost.** None.
