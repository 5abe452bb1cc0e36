# Under overload, a stream gave up a working circuit at its term's end

Status: partly fixed

**Found by** the model that tested the core. With both exits full, conversations stopped for minutes after 8 to 12 minutes of working.

**Cause.** After the term, the next message starts a new circuit, and the old one ended even if the new one failed. That is deliberate, since an entry could otherwise keep a stream on an exit of its choice by failing every successor.

**Fix.** A circuit now says whether its exit has refused it for load under seal, which no other relay can feign. While that is so, the old circuit goes on, and the stream asks again with the same draw (`internal/message/term.go`).
That alone left the tester's script failing. An exit that has refused many has no room to seal more refusals, so two middles' word of one now counts too.

The model that tried the fix found that the kept circuit was still lost when its connection ended, as when it was lent to a file or the inbox restarted. A connection that had delivered after its term never passed its circuit on.
It now does if the next exit was full at that time, which `TestAKeptCircuitOutlivesItsConnection` checks.

**Tests.** `TestAStreamKeepsItsCircuitAfterItsTermWhileTheExitIsFull` fails without the fix. `TestAnEntryCannotKeepAStreamOnItsCircuitByFeigningLoad` holds the old rule.

**Cost.** Whoever keeps most exits full can keep the streams that its own exit has. It would get all newcomers that are served anyway.

**Still open.** If it is the entry that is full, the stream loses its circuit as before. To keep it on an entry's word would hand that entry the choice of exit. `TestKnownBugTermEndLosesCircuit` shows it.
By reading alone, an entry that floods an exit through a user's middles could also make two of them say that it is full.
