# A cheat can hold more weight than its due

Status: open

**Found by** the review of what the project's own journal and manual admit (K41).

**Cause.** A measurement sees only the capacity that is offered while it looks, and a relay grows until the service probes catch it.

**Does it break a promise?** Yes: the brief says that a claim of capacity must attract no circuits.

**Why it stays.** No fix was tried, and the review of the causes sees none.

**Test.** `TestKnownBugCheatsGain`, in which cheats reach 2.45 times their due.
