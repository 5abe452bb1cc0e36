# The messenger dropped a new letter after `user.json` came back from a backup

Status: fixed

**Found by** the testers of the operator's tools and of the clients, both models, on real processes.

**How it showed.** Ann backs up `user.json`, sends "yes", restores the file and writes "yes" anew. `messenger send` exits with 0, and Bob never gets the second.
After such a restore, each reply that the service had deleted was also stored as an empty letter.

**Cause.** Equal bytes under a used number are a retry to the inbox. A file had a random key, and a text had none. `take` ignored `Reply.Withdrawn`.

**Fix.** Every letter gets a random key as it enters the outbox, and a text carries it after its recipient. An equal letter then gives `ErrForked`, and goes under a new number.
A letter that an earlier build left in the outbox goes as it did. A reply that is gone gives a warning.
The library cannot tell such a message from a retry, since both are the same calls on the same state, so its manual now tells apps to add a key.

**Cost.** A text is 27 bytes longer. An earlier service bounces it as not delivered, so upgrade the service first.

**Tests.** `TestAnEqualLetterFromAnOldCopyOfTheFileIsNew` and `TestAReplyThatIsGoneIsNoEmptyLetter` fail without the fix. `TestALetterThatWasLeftWithoutAKeyIsStillARepeat` holds the upgrade.
