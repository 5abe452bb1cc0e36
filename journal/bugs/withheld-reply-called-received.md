# A withheld reply was called received, and a former reporter's was called forged

Status: fixed

**Found by** the tester of the tip line, a model.

**How it showed.** A reporter answered and left, and the source took the new invitation. It was told that the reply was forged, and the newsroom that it was received. Replies that it had read before were now called forged too.

**Cause.** A source confirms texts by one number, which passes all before it. It also forgot the cards that it had replaced.

**Fix.** A source *declines* a withheld text before it stores the state that passes it. The inbox then holds it as untaken, under a new mark. The text leaves the recent list, so a restored inbox offers it again and is told again. A withheld file is never confirmed.
The conversation keeps its last 64 former cards, to give the true reason. It also keeps a keyed digest of each envelope that it has shown, and a former key opens only those. A signer and a tag would not do, since a thief of the key can sign other words under that tag.

A copy of a reply that was shown still counts as received, or a service would post it for ever.

**Test.** `TestAWithheldReplyIsNotTaken`.

**Cost.** The operator learns which replies were withheld, and they stay until they are withdrawn. A sealed file is read once more. An inbox of an earlier release still calls a withheld text taken. A former reporter's reply that only an earlier release has shown is withheld.
