# A skip of epochs' numbers erased onion keys that clients still used

Status: fixed

**Found by** a model that tried the fix for [a second history](second-history.md), before its release. After a long outage of the authorities, dials failed and streams waited for up to 28 s.

**Cause.** A relay keeps an old key for three epochs' numbers, and the least skip is four. So a relay whose key had changed during the outage dropped the old one while its clients still held the consensus that lists it.

**Fix.** The numbers that a consensus skips after its parent do not count against a key. A relay of the seventh release still drops its key so, but numbers skip only once relays with 80% of the weight have upgraded.

**Cost.** There is none.

**Test.** `TestAKeyOutlastsASkipOfEpochsNumbers`.
