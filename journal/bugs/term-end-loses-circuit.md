# Under overload, a stream gave up a working circuit at its term's end

Status: fixed

**Found by** the model that tested the core. With both exits full, conversations stopped for minutes after 8 to 12 minutes of working.

**Cause.** After the term, the next message starts a new circuit, and the old one ended even if the new one failed. That is deliberate, since an entry could otherwise keep a stream on an exit of its choice by failing every successor.

**Fix.** A circuit now says whether its exit has refused it for load under seal, which no other relay can feign. While that is so, the old circuit goes on, and the stream asks again with the same draw (`internal/message/term.go`).
That alone left the tester's script failing. An exit that has refused many has no room to seal more refusals, so two middles' word of one now counts too.

The model that tried the fix found that the kept circuit was still lost when its connection ended, as when it was lent to a file or the inbox restarted. A connection that had delivered after its term never passed its circuit on.
It now does if the next exit was full at that time, which `TestAKeptCircuitOutlivesItsConnection` checks.

A full entry, or four full middles, still cost the stream its place. To keep the old circuit on an entry's word would hand that entry the choice of exit. So the next circuit now says that it is an *heir*, and an honest entry or middle admits it though full,
since the old one is about to end. A hostile entry gains nothing, because the old circuit ends either way. Entries of the last release take an heir for a repair, and so admit it too. Its middles ignore the flag.

At first no app had heirs. The library's wrapper of a circuit lacked the method `Handover`, which the stream only looked for at run time, and the tests went around that wrapper.
The model that tried the fix on real processes, with the script break-client/02, saw all three sources stop at their term's end. The wrapper now embeds the interface that the stream looks for, and the two tests use the public client, and fail without that.

**Tests.** `TestAStreamKeepsItsPlaceAtAFullEntryFromTermToTerm` and `TestAStreamKeepsItsPlaceAmongFullMiddlesFromTermToTerm` fail without heirs. They replace a test whose entry refused every second circuit, which is just the hostile one. `TestAStreamKeepsItsCircuitAfterItsTermWhileTheExitIsFull` fails without the fix. `TestAnEntryCannotKeepAStreamOnItsCircuitByFeigningLoad` holds the old rule.

**Cost.** Whoever keeps most exits full can keep the streams that its own exit has. It would get all newcomers that are served anyway. Heirs may use a relay's memory for repairs and half as much again, and pass one whose line is full. The entry learns which circuits they are, and any client can claim to have one.

**Repairs shut heirs out.** At first heirs had only half of the repairs' room, and repairs keep theirs for good, as after another entry's death. Heirs now have room beyond theirs, which `TestRepairsCannotShutHeirsOut` holds.
That costs a thirty-second more of the circuits' memory, and lets clients that falsely claim heirs take all the room for repairs, as those that claim repairs always could. [An heir that fails](heir-fails-at-an-epochs-end.md) no longer costs the place either.

**Limits.** A relay whose heirs have spent that memory too refuses the next. By reading alone, an entry that floods an exit through a user's middles could also make two of them say that it is full.
