# A codename's letter arrived twice under one key

Status: fixed

**Found by** a model that tested the fixes for letters. No release had it.

**How it showed.** A caller of the page's API sent a half-sent letter again under a new key, and repeated that call in its next visit. All of the letter arrived again.

**Cause.** The letter had left under the key of [the half-sent one](codename-repeats-a-half-sent-letter.md), so the inbox knew nothing under its own.

**Fix and cost.** They are those of [the swallowed file](borrowed-key-swallows-a-file.md): no letter takes another's key.

**Test.** `TestACodenamesKeyHoldsAfterAHalfSentLetter`
