# `inbox read` hides sound replies behind a damaged text

Status: fixed

**Found by** the tester of the operator's recipes, a model.

**How it showed.** With one damaged message or reply, `read` left out later replies, so an answered source looked unanswered.

**Cause.** It ended at the messages' error before the last replies, and the list of replies ended at a damaged one.

**Fix.** Both lists step over damage in the same way, and the errors come last.

**Test.** `TestDamageHidesNoSoundReply`.

**Cost.** None.
