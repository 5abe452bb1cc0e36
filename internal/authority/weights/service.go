package weights

import (
	"cmp"
	"slices"

	"lanternpost/internal/directory/consensus"
)

const (
	// A relay fails if it serves this much less, per mille, than is usual on its side.
	// Comparing with its peers forgives a general overload. One that has been cut
	// before must do better.
	passMargin, strictPassMargin = 200, 100
	// Where less than this is usual, a round's outcome is mostly chance.
	leastUsual = 500
	// Under this part of the usual it gets no warning, and three strikes at once.
	severeMark = 350
	// A failing relay is full at its weight. It is cut to this part, per mille, of
	// what it did serve, which is the load that the network is built for.
	cutTo = 500
	// No first cut leaves less than this, per mille. Each further strike may cut as much again.
	firstCutFloor = 600
	maxStrikes    = 6
	// forgiveAfter passes at full weight take back a strike.
	forgiveAfter = 64
)

// Service holds down a relay that serves circuits worse than it measures. It is
// the only place where load can reach a weight, and it can only lower it.
type Service struct {
	CeilingKbit uint32 // 0 if there is none
	Warned      bool   // it failed its last round, which may have been chance
	Strikes     uint8
	Wait        uint8  // passes until the ceiling rises, or a strike is forgiven
	Since       uint64 // rounds of probes that began before this epoch are spent
}

// verdict combines the rounds of service probes that began in or after an epoch.
func verdict(reports []Report, faulty int, since uint64) (served uint32, ok bool) {
	values := make([]uint32, 0, consensus.MaxAuthorities)
	for _, report := range reports {
		if report.ServedEpoch >= max(since, 1) {
			values = append(values, uint32(min(report.Served, 1000)))
		}
	}
	return Combine(values, faulty)
}

// usualService returns the median verdict on one side, by published weight, so
// that a crowd of newcomers cannot set it.
func usualService(members []member, side consensus.Side, faulty int) uint32 {
	type sample struct{ served, weight uint32 }
	var samples []sample
	var total, seen uint64
	for i := range members {
		m := &members[i]
		if served, ok := verdict(m.reports, faulty, 0); ok && m.Side == side {
			samples = append(samples, sample{served, m.EndWeight + m.MiddleWeight})
			total += uint64(m.EndWeight + m.MiddleWeight)
		}
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(b.served, a.served) })
	for _, s := range samples {
		if seen += uint64(s.weight); 2*seen >= total {
			return s.served
		}
	}
	return 0
}

// isWidelyCut reports whether ceilings hold back over a quarter of a side. They
// outlast their cause, so a flood that moved on could otherwise hold down all of it.
func isWidelyCut(members []member, side consensus.Side) bool {
	var cut, total uint64
	for i := range members {
		if m := &members[i]; m.Side == side {
			whole := withHeadroom(m.CapacityKbit)
			cut, total = cut+uint64(whole-m.usableKbit()), total+uint64(whole)
		}
	}
	return 4*cut > total
}

func judgeService(members []member, faulty int, epoch uint64) {
	var usual [consensus.Exit + 1]uint32
	var widelyCut [consensus.Exit + 1]bool
	for side := range usual {
		usual[side] = usualService(members, consensus.Side(side), faulty)
		widelyCut[side] = isWidelyCut(members, consensus.Side(side))
	}
	for i := range members {
		m := &members[i]
		margin := uint32(passMargin)
		if m.Service.Strikes > 0 {
			margin = strictPassMargin
		}
		served, ok := verdict(m.reports, faulty, m.Service.Since)
		switch {
		case !ok:
		case usual[m.Side] >= leastUsual && served+margin < usual[m.Side]:
			m.Service.fail(min(m.EndWeight+m.MiddleWeight, m.usableKbit()), served*1000/usual[m.Side], epoch)
		case m.Service.CeilingKbit > 0 && (m.inGrace() || widelyCut[m.Side]):
			m.Service = Service{Since: epoch} // a flood must not outlast itself in the weights
		case usual[m.Side] < leastUsual:
			m.Service.Warned, m.Service.Since = false, epoch
		case !m.atFullWeight():
			m.Service.Warned = false // but passing far below its ceiling proves nothing about that
		default:
			m.Service.pass(m.CapacityKbit, epoch)
		}
	}
}

func (s *Service) fail(weight, served uint32, epoch uint64) {
	s.Since = epoch
	severe := served < severeMark
	if !s.Warned && !severe && s.CeilingKbit == 0 {
		s.Warned = true
		return
	}
	s.Strikes++
	if severe {
		s.Strikes += 2
	}
	s.Strikes = min(s.Strikes, maxStrikes)
	floor := uint32(1000)
	for range s.Strikes {
		floor = floor * firstCutFloor / 1000
	}
	left := max(served*cutTo/1000, floor)
	s.CeilingKbit = max(uint32(uint64(weight)*uint64(left)/1000), 2*leastFullWeight)
	s.Wait = 2 << s.Strikes
}

func (s *Service) pass(capacityKbit uint32, epoch uint64) {
	if s.Warned = false; s.Strikes == 0 {
		return
	}
	s.Since = epoch
	switch {
	case s.Wait > 0:
		s.Wait--
	case s.CeilingKbit == 0:
		s.Strikes--
		s.Wait = forgiveAfter
	case grown(s.CeilingKbit) >= capacityKbit:
		s.CeilingKbit, s.Wait = 0, forgiveAfter
	default:
		// Verdicts lag, so a relay with a record gets time to fail at each step.
		s.CeilingKbit, s.Wait = grown(s.CeilingKbit), s.Strikes-1
	}
}

// usableKbit is the capacity that weights are made from.
func (r *Record) usableKbit() uint32 {
	usable := withHeadroom(r.CapacityKbit)
	if r.Service.CeilingKbit == 0 {
		return usable
	}
	return min(usable, r.Service.CeilingKbit)
}
