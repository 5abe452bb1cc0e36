# A reporter's notes, replies and hand-overs vanished once that reporter had left

Status: fixed

**Found by** a model that tested a newsroom's work.

**How it showed.** After `reporter check` of an invitation without Alice, her colleague saw none of her notes, replies or files' names, and the source that she had handed over was nobody's.

**Cause.** One list of cards decided both for whom to seal and whose signatures to show.

**Fix.** The check keeps the cards that it drops in `former-colleagues.txt`. Nothing is sealed for those, and what they signed is shown as under a revoked key. A hand-over names such writers, for a new colleague who never had their cards.

**Cost.** A thief of a former key who also has a token can add notes, which bear that mark. `TestAHandOverOpensWhatIsThereForOneColleague` had expected the loss, and now expects all of the thread.

**Test.** `TestWhatALeaverWroteStaysAndCanBeHandedOn`.
