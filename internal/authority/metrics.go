package authority

import (
	"net/http"
	"net/netip"
	"slices"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/metrics"
	"lanternpost/internal/directory/consensus"
)

// metrics are public, as the status is. Only a request over loopback also gets those of the process.
func (a *authority) metrics() http.HandlerFunc {
	const prefix = "lanternpost_authority_"
	public, local := metrics.Handler(prefix, false, a.collect), metrics.Handler(prefix, true, a.collect)
	return func(w http.ResponseWriter, r *http.Request) {
		if from, _ := netip.ParseAddrPort(r.RemoteAddr); from.Addr().IsLoopback() {
			local.ServeHTTP(w, r)
		} else {
			public.ServeHTTP(w, r)
		}
	}
}

func (a *authority) collect(gauge, counter metrics.Emit) {
	s := a.status()
	gauge("voting", "1 while this authority counts towards a quorum.", metrics.Flag(s.Voting()))
	gauge("serving", "1 unless it cannot store or serve the newest consensus.", metrics.Flag(s.Unpublished == ""))
	gauge("stalled", "1 if the last round of ballots ended without agreement.", metrics.Flag(s.Stalled != ""))
	gauge("charter_in_force", "1 if the agreed members and rules are those of its charter.", metrics.Flag(s.CharterInForce))
	gauge("clients_have_path", "1 if clients can draw a path from the newest consensus.", metrics.Flag(s.Epoch > 0 && s.NoPath == ""))
	gauge("epoch", "The newest consensus, or 0 before the first.", float64(s.Epoch))
	gauge("consensus_late_seconds", "How long the newest consensus has outlasted its epoch.", s.Late.Seconds())
	gauge("clock_error_seconds", "How far its clock is ahead of the authorities' median.", s.ClockError.Seconds())
	counter("blocks_total", "Blocks of the agreed log.", float64(s.Height))
	for state, relays := range map[string]int{"listed": s.Listed, "reachable": s.Reachable, "measured": s.Measured} {
		gauge("relays", "Relays that are listed, that it reaches, and that it has measured.", float64(relays), "state", state)
	}
	voting := len(slices.DeleteFunc(slices.Clone(s.Members), func(id keys.ID) bool { return slices.Contains(s.Absent, id) }))
	gauge("spare_authorities", "How many more authorities can fail before no consensus can be agreed.", float64(voting-consensus.Quorum(len(s.Members))))
	gauge("members_signed_twice", "Authorities whose keys it has seen on contradicting votes.", float64(len(s.SignedTwice)))
	for _, member := range a.charter.Members {
		gauge("member_voting", "1 if that authority was voting when last asked.", metrics.Flag(!slices.Contains(s.Absent, member.Key)), "member", member.Key.String())
	}
	if doc := a.agreed.value().Latest(); doc != nil {
		gauge("features", "The sum of the bits of the features that are switched on.", float64(doc.Features))
		for _, position := range []consensus.Side{consensus.Entry, consensus.MiddleOnly, consensus.Exit} {
			var kbit float64
			for i := range doc.Relays {
				kbit += float64(doc.Relays[i].Weight(position))
			}
			gauge.Rate("weight", "The weight of all relays in a position.", 1000*kbit, "position", position.String())
		}
	}
}
