# A plain dial that starts again after ten seconds freezes its whole client

Status: fixed

**Found by** a model that tested the network under overload. It was new in the seventh release.

**How it showed.** The exits were paused for 10.3 s, while one client made 800 calls of `DialEarly`. Within a few rounds one goroutine spun under the endpoint's lock, so every call of that client hung, `Close` too. Overloaded relays alone also brought it on.

**Cause.** A dial that has been refused begins a new wait when it starts again. If it is over ten seconds old, its review moves the first try to that very instant. The gap to the next try was twice the time waited, which was nothing, so the loop over the monitor's steps never ended.

**Fix.** `silence.Wait` now keeps two rules for every owner. No gap is shorter than the least time for doubt, so that a test leg can be answered before it is replaced. And a try always lies after the last one, wherever an owner moves it. The other steps come once in a wait.

**Cost.** There is none. The tries of a wait that nobody has moved come at the same times.

**Tests.** `TestNoStepComesTwiceAtOneTimeWhereverTheOwnerMovesIt` and `TestATryAtTheStartOfAWaitHasTimeToBeAnswered`.
