# A renewed masthead made an upload say that the inbox had no room

Status: fixed

**Found by** a model that tested the fixes for letters. No release had it.

**How it showed.** A masthead was only renewed, and an upload said "Still waiting for room at the inbox".

**Cause.** The inbox [ends a connection that began under an earlier masthead](letter-leaves-for-a-revoked-key.md), and gave "busy" as the reason. It also logged and counted that.

**Fix.** That refusal has a code of its own, which only a source that asks for the check can get. The source then says that it awaits a receipt. The inbox counts it as `masthead`, and logs nothing.

**Cost.** None. Each renewal still has a sending connection dial again, and repeat what was on its way. Five of them took the tester's upload from 21 s to 31 s.

**Test.** `TestARenewedMastheadIsNotCalledALackOfRoom`
