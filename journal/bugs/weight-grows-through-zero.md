# A weight could outgrow the limit by passing through zero

Status: fixed

**Found by** the black-box check, on seed 73108. A weight of 2,189 fell to zero and came back as 5,670. The checker and the promise were then relaxed, and a model that listed the promises found that out.

**Cause.** The authorities remembered a relay's weights only from the last epoch that listed it. One that was listed with no weight in a position began there like a newcomer, at 21% of its full weight. So a weight could be far more than 1.25² times as high two epochs later.

**Fix.** The state keeps, for each position, the most with which the weight may return. That is the last weight. If it had dwindled under 5,000 kbit/s, the bound grows by 1.25 times in each epoch up to that, or a weight that ended at 24 would need 24 epochs to reach a newcomer's. The promise has its earlier words again, and the black box its earlier rule.

To let the bound grow without that cap would keep the promise too, and would let a large relay return sooner. We kept the cap, since the checker's rule is then the same for a listed and an unlisted relay.

**Cost.** The weights state is at format 7, and the rules at 8, once a quorum of authorities has this release. A relay of 1 Gbit/s whose weight had dwindled to nothing needs up to 24 epochs to be whole again, where it needed 7. A weight that is zero at the upgrade starts once more like a newcomer's, since nothing has recorded its last.

**Tests.** `TestNoWeightOutgrowsTheLimitByPassingThroughZero` and `TestAStateOfVersion6IsSharedUntilRestartsAreKept`.
