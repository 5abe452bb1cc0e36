# A reporter's transfer hung with one machine

Status: fixed

The tester of the libraries' contracts, a model, stopped one of three replicas during `reporter save` and `reporter reply --file`. Both still waited five minutes later.

**Cause.** Only the wait for an answer's header had a limit, and the hung machine's kernel kept TCP alive. The operator's calls had no limit at all. Nothing began a broken transfer again.

**Fix.** When any call of a `Remote` has stood still for 30 s, or an upload for two minutes, a new connection asks its server for a sign of life. If none comes within a minute, and the call has still not moved, it fails.
A reporter's `Remote` leaves the place at which an answer or an upload broke off, for whatever cause. The page, file or reply then starts again at the next place. A reply has a key, so it is saved once.

A plain limit on silence was rejected. A backup or a consumer may rightly wait for long, and a tunnel can take megabytes at once and pass them on for many minutes.

**Tests.** `TestATransferLeavesAMachineThatHangs` and `TestACallWaitsForASlowInboxAndNotForOneThatHangs`.

**Cost.** A call that waits makes one short connection every 30 s. One whose inbox is paused for over 90 s fails, where it used to wait. A hang costs a download about 95 s and an upload about 185 s, and each starts from its first byte.
An HTTP proxy in front of the operator's API answers for the inbox, so there the proxy's own timeout ends the call.
