# A standby confirmed a commit that it could not replay

Status: fixed

**Found by** the review of what the project had admitted.

**How it showed.** A standby had been named as gone, and a primary on an old disk had overtaken it. It connected, ended a commit's wait, and hung up at the first record that it could not read. Without a slot it left no trace, so the receipt had one copy.
A standby whose replay was paused or delayed counted without any proof of its history.

**Fix.** A [comparison](../standbys-compared.md) keeps the hosts that are in doubt: those named as gone, and those that have not replayed anything of this run. While there is any, each commit must be seen on another standby.
The primary can show that if more standbys hold the commit than can be in doubt. Otherwise the inbox asks the standbys themselves.

**Not taken.** To refuse standbys without slots would have stopped inboxes that work.

**Tests.** `TestAGoneStandbyWithoutASlotThatComesAndGoesConfirmsNothing` and `TestAStandbyThatHasBeenPausedSinceThePrimaryStartedConfirmsNothing`.

**Cost.** While a host is in doubt, as the former primary is after a promotion, a commit takes at least one more round trip. If the primary shows no standby's place, it also takes a new connection to each standby.
A primary whose only standby is delayed gives no receipt after a start until that standby replays.
