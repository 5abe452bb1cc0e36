# A reply that was withdrawn by key was saved, and reached its source

Status: fixed

**Found by** a model that checked a record of calls against the promises.

**How it showed.** A text was on its way over a slow line. `withdraw --key` said that none would be saved, and the post then succeeded.

**Cause.** The withdrawal only made the post `outdated`, which tells a caller to repeat it.

**Fix.** A withdrawal that finds no reply records the key, and any post under it gets `key_expired`. To refuse only posts that had begun earlier would have needed every caller to send its first horizon with each repeat.

**Cost.** Such a key cannot be used again, as was already so once its reply had been saved. It takes the room of any other key.

**Tests.** `TestEmbedded/WithdrawalByKey`.

**During an upgrade,** a shard that the seventh release leads still has this bug, whichever release asks. On real processes it answered `not_found`, and then saved a post under that key.
