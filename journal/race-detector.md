# The race detector crashed in virtual time

## The problem

CI failed in `inbox/internal/store/route` with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:282`, which is no race in our code.

In Go 1.26.8 all timers of a `testing/synctest` bubble run on one context of the detector, and only one thread may use a context at a time.
The bubble's root runs most timers. But a goroutine that selects on a timer that is already due runs that timer on its own thread (`maybeRunChan` in `runtime/time.go`).
Two threads then corrupt the context. [Go's issue 78156](https://github.com/golang/go/issues/78156) reports such a crash.

Every bubble with several threads and a timer's channel is exposed. Exact builds have one thread, and are not.

## Options

| Option | Verdict |
| --- | --- |
| Make no timer that is already due. | It had been done twice in `route`. It cannot be complete, since any ticker falls due while its reader is elsewhere. |
| One thread for packages with bubbles. | Not tried. The inbox's tests in real time share a process with its bubbles, and need several threads. |
| Run such timers on their thread's own context. | Not tried. What the detector takes for ordered would then depend on the thread, so its reports could come by chance. |
| A lock around the bubble's context, patched into the runtime of race builds. | Chosen. The detector sees the same order as before, and still reported a race that we planted. |

`go run ./internal/testkit/gorace test PACKAGES` builds with the patch, as CI does. Plain `go test -race` is still exposed.

## Crashes

These ran with ten threads on a busy machine, without CI's `GORACE` setting. That setting had been a suspect.

| Tests | Before | After |
| --- | --- | --- |
| Sixteen goroutines that read due tickers, in `internal/testkit/gorace` | 43 of 100, of which 6 had CI's message | 0 of 300 |
| All of `route` | 1 of 100 | Not counted |
| Its `TestAMachineWithManyPeersGathersItsWrites` | 5 of 200 | 0 of 200 |
| The tests in virtual time of `bridge`, `tcp`, `accept`, `config` and `logqueue` | 0 of 50 each | 0 of 50 each |
| Those of `inbox` that call `synctest.Test` or `onFakeTime` themselves | 0 of 20 | 0 of 20 |
