# A process took a connection for each core

Status: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** On 32 cores one process held 42 connections where the manual allows 16, so reads got 503 and a second process could not start.

**Cause.** The pool for reads had the driver's default size.

**Fix.** It has four connections, unless the URL sets `pool_max_conns`.

**Test.** `TestAProcessKeepsToSixteenConnectionsWhateverItsCores`, which can fail only on more than four cores.

**Cost.** A process on a large machine makes four reads of a database at a time, as one on the manual's machine always did.
