# After a restore, a reply's number named another reply

Status: partly fixed

**Found by** a tester of the operator's tools.

**How it showed.** A restore lost Ann's reply 1, and a private file then got that number. Forwarding "reply 1" sent the private file to Bob, and a withdrawal by an old number deleted a new reply.

**Cause.** A reply was named by its number alone, and a restored store gives lost numbers out again.

**Why a bare number is not mended.** A restored store has the same bytes as one that was only restarted. The same calls then mean the new reply in one history, and the lost one in the other. Numbers cannot leap either, since sources count them without gaps.
The folder can show that a restore happened, but not which reply a caller means. To refuse every bare number from then on would leave a reply without a key beyond withdrawing.
Where the folder shows the restore, the numbers that the service sees could leap while the source's stay without gaps. That was not built: `replies` would then be either no count or no match for `replies_taken`, and services written for fde07fa may use it as both.

**Fix.** A stored file and a withdrawal also take the reply's key, which the service chose and no restore changes. With another key the answer is `not_found`. The manual's example gives it.

**Tests.** `TestANumberWithItsKeyNamesNoOtherReplyAfterARestore`. `TestKnownBugReplyNumberNamesAnother` shows the bare number.

**Cost.** One more field, and the method `WithdrawKeyed`.
