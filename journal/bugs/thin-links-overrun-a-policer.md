# Many slow links lost a tenth of their packets at a policer

Status: fixed

**Found by** the table of bottlenecks. After the [rules for sharing with TCP](../beside-tcp.md), `carrier-policer-downloads` resent over a tenth of its packets on half of seeds 1 to 20.

**Cause.** Forty transfers share 4 Mbit/s, so each link has only a few packets on their way. By our reading, such a link needs many rounds to tell a policer's losses from chance, and meanwhile regains its cut of 12%. We did not trace which of those rules added the last half point.

**Fix.** A link with under four packets on their way cuts to 0.7. On those seeds the case now resends 8.3 to 9.4%, for 9.4 to 10.7, and carries 3.48 Mbit/s, for 3.46. That is still much, and near the limit.

**Cost.** On seed 9201, the 21 policed bottlenecks carried 2.99 Mbit/s as before, and 2.90 for 2.93 at full load. The 68 fixed lines had the same figures.
`exit-policer-uploads` fails on two of seeds 1 to 8, with or without the rule, and [stays open](waits-under-overload.md).

**What failed.** Halving such a link's growth passed the 20 seeds too, but `TestACrowdOfDownloadsSettlesOnASlowLine` then failed on two seeds of ten. A smaller additive step alone left up to 9.9%.

**Tests.** `TestAThinLinkCutsDeeplyForLosses` fails without the fix, as does `go test ./lab/replay -run ThreeTimes/carrier-policer-downloads -every-bottleneck -seed 1-20`.
