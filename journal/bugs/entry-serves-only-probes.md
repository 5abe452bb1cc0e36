# An entry can serve only the probes, and keep its weight

Status: open, no fix is possible

**Found by** the review of what the project's own journal and manual admit (K30).

**Cause.** By default the probes come from the authorities' own addresses, which every entry knows.

**Why it stays.** Probes would have to come from addresses that look like users', which only the authorities' operators can supply. Sending them through another relay shows that relay's address instead.
Users' own reports would let load, and liars, steer the weights. None of these was built. The entry's users already give it ever fewer circuits.

An entry that serves every address in the charter and the consensus, and no other, looks to the authorities exactly like an honest one. They have no other address by default. Users' reports cannot tell the two apart either,
since anyone can pose as many users and accuse an honest entry, and would so push its users towards hostile ones. `authority check` says so while `circuit_listen` is unset.

**Test.** `TestKnownBugEntryServesOnlyProbes`, in which starving relays keep 0.41 of their weight. With covert probes they keep under 0.2.
