# After a restore, the messenger's service died while the inbox was full

Status: fixed

**Found by** the tester of the clients, a model. The fix of reply-number-names-another brought it.

**How it showed.** A user took a letter whose reply had a lost one's number. `messenger serve` then exited at every start while the inbox was full.

**Cause.** To make room it withdrew taken replies by their bare numbers, and got `number_reused`.

**Fix.** It means the reply that it has just listed, so it then asks for `(present)`. It does not do so at once, since an earlier inbox refuses any key.

**Test.** `TestAReplyThatTookALostOnesNumberIsFreed` fails without the fix.
