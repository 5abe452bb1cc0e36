# A test of the proxy failed by chance

Status: fixed

**Found by** CI, in `TestARefusedRequestHasNotLeft`.

**How it showed.** Its second request never reached the destination in 29 of 480 runs on overloaded cores. In those that we read, it arrived once the proxy could hear again.

**Cause.** The test sent two requests over one link that hears nothing. A link stops sending when too much is unacknowledged, so nothing promises the second. We did not trace which of its limits held it back.

**Fix.** Each case has a proxy of its own. A second reader, a model, found it as strict.

**Test.** The same, which then passed 320 such runs.

**Cost.** The test starts a second network.
