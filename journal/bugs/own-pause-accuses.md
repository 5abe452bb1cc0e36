# A node took its own pause for its peer's silence

Status: fixed

**Found by** a model that ran all tests on a shared machine. `TestProxy/isolation` saw two exits for one login.

**How it showed.** We stopped that test's process again and again, for 0.2 to 1.5 s at a time. One run of 20 then used a second exit.

**Cause.** A link's silence ran from when the packet was sealed, whether or not the node had been running since. After a pause, middles that share a machine with the exit had heard nothing, and said at once that it was silent. Two such words make a client draw another exit.

**Fix.** An endpoint that misses its own deadline by 200 ms leaves that time out of every link's silence (`internal/transport/link/own_pause.go`). At first only relays did so. No run of 60 then changed its exit, but one moved to its second entry, since the client's own wait had the same fault. A client now puts its test of another entry off by its pauses too. With both, all of 120 runs passed.

That put off the client's word that it is offline too, so on a crowded machine a stream was once down while its client was ready. To let a client's links count their pauses again moved 1 run of 200 to its second entry. So only the word that it is offline goes by the clock.

That word still waited until the entry had been found late, which takes 600 ms of running. A client that was stopped nearly all the time so stayed ready, while its stream blamed the middles. `TestWatchersHearOfAnOutageThatTheCircuitOutlasts` failed for that on crowded machines. The clock now counts from the first unanswered packet. Our first guess was that the word came and went, and pauses with half a second of running between them showed nothing.

The test then failed again, for a second cause. An entry that is short of CPU may answer 800 ms late, which also put the word off, to 4.2 s, where a stream shows trouble at 4. So the link now keeps one time with no allowance for anything, which only the client's status reads (`TestAUserIsCalledOfflineInTimeThoughItsEntrySheds`). That replaces both earlier mends.

**Cost.** A node that is stopped notices a dead peer later, by the length of its pauses.

**Tests.** `TestANodeDoesNotTakeItsOwnPauseForItsPeersSilence`, `TestAClientsOwnPausePutsOffItsTestOfAnotherEntry`, and the case `mostly stopped` of the watchers' test, which failed 8 runs of 8 before and none of 48 after.
