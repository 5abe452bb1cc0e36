# A source that was refused during a move did not learn the new address

Status: fixed

**Found by** a model, the tester of the operator's tools.

**How it showed.** An inbox was restored from a backup, and was at two places with `move_to`. A source connected and was told of its loss. Once the old place had gone, that source could not reach the inbox until it gave `--moved`. A refusal for the quota did the same.

**Cause.** Only a welcome named the new address, and a refusal that answers the hello comes without one.

**Fix.** Every refusal names it too, in tag 4, and the source follows that. A refusal at the new place does not make the source forget the old one, since it does not show that the new one works.
A stream that has heard of a move counts as having reached its inbox. Otherwise a new stream that was told *busy* could have been ended by exits that do not yet allow the new place.

**Tests.** `TestARefusedStreamLearnsTheNewAddress` and `TestARefusalThatNamesANewAddressEndsNoNewStream`.

**Cost.** During a move, a refusal is longer by the address. A source of an earlier release skips it, and still needs a welcome.
