# An authority took a mistyped address for a name, and misreported a founding

Status: fixed

**Found** during [the unreleased work](../unreleased-work.md), which does not record by whom.

**How it showed.** `192.0.2.256:1` and `tips..example.org:1` were accepted as destinations, though they match nothing. And while a founding relay was missing, `status` said that the others were being measured.

**Cause.** Any run of letters, digits and dots passed for a name. The status did not know that measuring waits for the last relay.

**Fix.** A name's labels must not be empty, and its last needs a letter. The status says how many relays are awaited, and for how long.

**Tests.** The useless destinations in `internal/authority/charter_test.go`, and `TestAFoundingMeasuresNobodyUntilItsLastRelayComesAndSaysSo`.

**Cost.** None.
