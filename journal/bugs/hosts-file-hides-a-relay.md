# `relay check` accepted a name that the hosts file makes loopback

Status: fixed

**Found by** a model that tried hosts' settings. Debian gives a machine's own name the address 127.0.1.1. The relay published that, was never listed, and said nothing useful.

**Cause.** A loopback address was taken for a test network's.

**Fix.** `check` and `status` name the cause if the setting is a name other than `localhost`.

**Cost.** There is none.

**Test.** `TestAPublicNameThatResolvesToLoopbackIsAProblem`.
