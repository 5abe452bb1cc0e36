# `status` said that no authority had made the measurement that it showed

Status: fixed

**Found by** the tester of the operator's tools, as a lead. After the authorities had restarted, a relay's `status` said "measured 9.85 Mbit/s, by 0 of 4 authorities" until the next drill.

**Cause.** The figure is the agreed one, and the count is of the authorities that hold a reading now. A restart, or the relay's own outage, drops those.

**Fix.** With too few readings for a new figure, the line says that it is from an earlier epoch.

**Test.** `TestStatusSaysWhenAMeasurementIsAnEarlierOne`.

**Cost.** None.
