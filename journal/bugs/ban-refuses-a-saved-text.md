# A text that was called refused was in the inbox

Status: fixed

**Found by** a model that checked a record of clients' requests.

**How it showed.** A stream sent a new text and a keyed repeat together, and was banned meanwhile. The new text got `ErrRefused`, and the service read it.

**Cause.** A batch with a repeat is saved in two commits, and the second refused the whole batch without looking for it. A full disk did the same, also to a call that a failover had repeated. A keyed repeat of a saved text could be called refused too.

**Fix.** The store withholds any outcome that disowns what an earlier attempt has saved, so the source asks again. A `Stream` remembers the names of its keyed messages, and gives their repeats `ErrUnknown`.

**Cost.** One more connection in that race, and 16 bytes in a map for each keyed message of a `Stream`. After 65,536 it drops the map, and every keyed message that fails gets `ErrUnknown`.

**Test.** `TestABanBetweenTwoAttemptsRefusesNothingThatTheFirstHasSaved`, `TestAFullDiskRefusesNothingThatAnEarlierCallMayHaveSaved`, `TestAKeyedMessageThatThisStreamHasSavedIsNeverCalledRefused`, `TestAStreamKeepsFewNamesAndCallsNoneOfTheOthersNew`
