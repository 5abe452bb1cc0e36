# An invitation works once, and is then called another inbox's

Status: fixed

**Found by** the tester of the fixes to sending, a model.

**How it showed.** The inbox changed its key twice, and a source had the invitation from in between. `send` took it, and the next command refused it.

**Cause.** The stream went straight to the latest key, so nothing remembered the invitation's.

**Fix.** A conversation remembers an address as soon as an invitation has proved it.
One that it first saw after it had passed that key was still refused, since the proof had to start at its present key. It now keeps the inbox's former keys in place of their digests, and takes a proof from any of them.

**Tests.** `TestAnInvitationFromBetweenTwoChangesOfKeyKeepsWorking` and `TestAnInvitationThatIsFirstSeenAfterItsKeyWasPassed`.

**Second fix.** An earlier release kept only the digest of a key that it passed, and no signature can be checked against that. If it followed both changes, the invitation from in between was refused as another inbox's.
A sealed conversation with such a digest now takes an invitation that has a succession, one of its own places and its very reporters. It stores nothing of it and keeps its own key, so its letters go only where they always did.
If that is a new inbox after all, the source learns so when it connects, and no longer as it opens the file. The tests are `TestASealedInvitationOfAKeyThatAnEarlierReleasePassed` and `TestAnUnprovedInvitationNeedsTheSamePlaceAndReporters`.

**Third fix,** which replaces the second. An unsealed conversation still refused such an invitation, since to go by the place alone could give a letter to an inbox that has moved away, when it was meant for the one that is there now.
Every handshake carries the inbox's chain of keys, so nothing need be guessed. If an invitation has an unknown key at a known place, `OpenConversation` connects under the conversation's own key, and takes the invitation if that chain leads from the invitation's key to the present one.
It asks on a new stream, so nothing of the conversation leaves. It asks as it opens, and not before the first send, since a letter that was queued in between would later go to the wrong inbox.
The tests are `TestAnInvitationOfAKeyThatAnEarlierReleasePassed`, `TestAnInvitationFromBeforeTheConversationsFirstKey` and `TestAnInvitationOfAnotherInboxAtTheSamePlaceIsRefused`.

**Cost.** One connection and one more write of the file for such an invitation. To take or refuse it needs the network.
