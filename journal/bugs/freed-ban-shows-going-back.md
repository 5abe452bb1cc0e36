# A banned and deleted source made the latest store look old

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** An operator banned and deleted a flood, and later moved the store to another disk, so it was held as `copied`. The flooder tried again, the hold became `went_back`, and `resume --latest` was refused for good.

**Cause.** Freeing a stream forgets its marks. A held store looks past a ban for evidence, and took the source's sealed mark, which it lacked, for proof.

**Fix.** A freed stream's marks prove nothing. Its ban is final, so no later history has given it any. The two other places that forget marks were sound: giving up a damaged message begins a new era, and a stream expires long after its seals.

**Cost.** None.

**Tests.** `TestAFreedStreamsMarksShowNoGoingBack`.
