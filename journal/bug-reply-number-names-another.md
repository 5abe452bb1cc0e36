# After a restore, a reply's number named another reply

Status: partly fixed

**Found by** a tester of the operator's tools.

**How it showed.** A restore lost Ann's reply 1, and a private file then got that number. Forwarding "reply 1" sent the private file to Bob, and a withdrawal by an old number deleted a new reply.

**Cause.** A reply was named by its number alone, and a restored store gives lost numbers out again.

**Fix.** A stored file and a withdrawal also take the reply's key, which the service chose and no restore changes. With another key the answer is `not_found`. The manual's example gives it.

For a bare number, `cursors.json.replies` in the folder is a hash table of which replies have had each number. A number that two have had gets `number_reused`, and every other works as before. A reply that is posted again under its key, and gets its old number, is the same reply.
The key `(present)`, or `withdraw --present`, names the reply that has the number now, so one without a key can still be withdrawn. The answer is not `not_found`, which a caller who meant the new reply would take for success.

Each commit's news carries its marks to the other processes, so the service may call any machine after the restore. At first only the posting machine had them.

**What was rejected.** Numbers cannot leap, since sources count them without gaps, and services may use `replies` as a count. To refuse every bare number after a restore would break services that were written for fde07fa for good.

**What is left.** The folder may not know the lost reply. It may have gone back with the store, its process may have been down or cut off while another posted the reply, or an earlier release may have posted it. The table also forgets the oldest once a bucket of 16 is full, and is not synced.
A restored store has the same bytes as one that was only restarted, so the same call then means the new reply in one history, and the lost one in the other.

**Tests.** `TestANumberWithItsKeyNamesNoOtherReplyAfterARestore`, `TestANumberThatTwoRepliesHaveHadNamesNeither` and `TestANumberThatAnotherMachineGaveOutNamesNoOtherReply`. `TestKnownBugReplyNumberNamesAnother` shows a bare number with no folder.

**Cost.** One more field, the method `WithdrawKeyed`, and a file of up to 4 MiB, with a read and a write for each reply in each process, and under 40 bytes of news. After a restore, a service that gives no keys is refused for the new replies that took lost numbers.
