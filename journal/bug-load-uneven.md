# Weights lag behind changes of capacity

Status: open

**Found by** the review of what the project's own journal and manual admit (K50 to K52).

**Cause.** A weight follows the median of several drills, so that no single one can move it. Stand-ins and small exits can also be overfilled.

**Does it break a promise?** Yes: that relays are loaded alike.

**Why it stays.** No fix was tried. Following one drill would let a flood in that second cut a rival, and tuning this is speed work.

**Test.** `TestKnownBugLoadUneven`, in which 43% of circuits cross a nearly full relay in the worst epoch.
