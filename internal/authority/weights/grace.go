package weights

import "time"

// From outside, a flooded relay looks like one that has shrunk or cheats. Only time
// tells them apart, so a relay has a grace: it starts with firstGrace, earns more at
// half speed while it serves at full weight, and spends it while it is in trouble.
const firstGrace, mostGrace = time.Hour, 12 * time.Hour

func (r *Record) inGrace() bool { return r.Earned > -firstGrace }

// atFullWeight reports whether the relay is within an epoch's growth of its full weight.
func (r *Record) atFullWeight() bool {
	return grown(r.EndWeight+r.MiddleWeight) >= r.FullEnd+r.FullMiddle
}

// settleGrace books an epoch of this length.
func (m *member) settleGrace(length time.Duration) {
	switch {
	case m.Service.Warned || m.Service.CeilingKbit > 0 || min(m.FullEnd, m.usableKbit()) < m.bearableKbit():
		m.Earned = max(m.Earned-length, -firstGrace)
	case m.ListedEpoch > 0 && m.atFullWeight():
		m.Earned = min(m.Earned+length/2, mostGrace-firstGrace)
	}
}
