# Sleep dropped a Keep or did not last, and Waiting was stale

Status: fixed

**Found by** the model that tested sources (the script sources/15) and the model that tested clients (clients/08 and 09).

**Cause.** A stream slept unless `Flush` was waiting for its `Keep`. It was the stream's later dial that woke the client, and not the `Send`. `Waiting` answered from any earlier welcome.

**Fix.** A stream sleeps only once the inbox has confirmed every `Keep`, and connects for a late one. The app's call wakes the client, while a stream's own dial only keeps the consensus coming for as long as it lasts. `Waiting` asks the inbox each time.

**Test.** `TestAPhoneFetchesKeepsAndSleepsAgain`.

**Cost.** `Waiting` takes a round trip, and fails on a stream that has ended.
