# After a restore, the example messenger delivered a letter twice

Status: fixed

**Found by** a tester of the clients. A backup held a letter that was forwarded later.

**Cause.** The restore brought the letter back, and dropped the record of its key. The recipient had nothing to know it by.

**Fix.** A forwarded letter carries its `id`, and the recipient keeps one letter for each.

**Test.** `TestDoingALetterAgainChangesNothing`. Run alone on fde07fa with a text in UTF-8, its restore fails: the letter comes twice.

**Cost.** A letter grows by 33 bytes. So one within that of the largest size is bounced, and a file's name keeps at most 189 bytes.
