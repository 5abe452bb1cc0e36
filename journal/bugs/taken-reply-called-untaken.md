# A reply that its source had was called never taken, or not sent

Status: fixed

**Found by** the testers of the clients' record and of the reporters' commands, both models.

**How it showed.** A list that ran while a source took a large reply with `erase` gave it as withdrawn and not taken. And `reporter reply --key`, repeated after the stream was cleared, said "not sent", and its advice delivered the reply twice.

**Causes.** The list read `taken` in a transaction, and took a body that was gone afterwards for a withdrawal. The reporter's command looked only among the replies that were still held.

**Fix.** The list reads such a reply again. The command asks for the reply under its key, which says whether it was taken. It does so too if the stream's tips are gone, where it used to say that it could not answer.

**Tests.** `TestAReplyThatIsTakenAndErasedDuringAListIsListedAsTaken` and `TestARepeatedReplyTellsWhatBecameOfTheFirstOnceItsStreamIsCleared`.
`TestSealedNewsroom` had demanded "not sent" for a received reply. It now demands that for one that was withdrawn unread.

**Cost.** `reporter reply` reads a file three times, not twice. An inbox of an earlier release cannot answer the question, so a repeat there ends by saying that the source may have the reply.
