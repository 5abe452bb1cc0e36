# A repeated send reused the nonce of its note

Status: fixed

The tester of the libraries' contracts, a model, suspected it from the code, and a test confirmed it.

**Cause.** A send that ends moves its record to a note, which was sealed with AES-GCM at counter 0, under a key made from the record's ID. If the send is killed then, its repeat takes the same ID, and seals a record that may differ.
Whoever recovered both notes from the disk could learn how they differ, or forge one, without the passphrase. A note holds no message's text.

**Fix.** Each note starts with a random salt, which goes into its key. Notes without one still open. The only other seal at a fixed counter, a link's ticket, has a salt already.

**Test.** `TestARepeatedSendSealsItsNoteUnderANewKey`.

**Cost.** An earlier release cannot open a new note. It takes that for a send that was killed as it exited, and warns that a repeat may arrive twice.
