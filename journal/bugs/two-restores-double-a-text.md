# Two restores double the text of a queued letter

Status: fixed

**Found by** the tester who checked a record of clients' requests, a model.

**How it shows.** A letter's text is saved as message 2, and the letter stays in the outbox, as when its file is unfinished. A restore takes the text, so the outbox sends it as message 3. A second restore, of a later backup, brings back 2 and takes 3. The outbox sends it as 4, and the inbox holds it twice, under one `id`.

**Cause.** A letter's record keeps one place for its text, and the resend replaces that. The second loss is judged by the new place alone.

**Fix.** The inbox saves each name once, and a letter records no place: see [keys for letters](../keys-for-letters.md).

**Test.** `TestTwoRestoresDoubleNoText`.
