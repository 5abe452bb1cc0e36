package survey

import "time"

// Authorities take turns in slots that are counted on the wall clock. A slot is
// a quarter longer than a probe, which leaves room to start a little late and
// for small clock errors.

func (c Config) slotLength() int64 { return max(8, int64(c.ProbeLength*5/4)) }

func (c Config) turns() int64 { return int64(max(1, c.Authorities)) }

func (c Config) slotStart(slot int64) time.Time { return time.Unix(0, slot*c.slotLength()) }

// turnAt returns this authority's first slot in which a probe can still start at or after t.
func (c Config) turnAt(t time.Time) int64 {
	lateness := c.slotLength() / 8
	return c.ownFrom((t.UnixNano() - lateness + c.slotLength() - 1) / c.slotLength())
}

// Relays' clocks are too rough for slots. Of two calls that overlap, a relay takes that of the
// authority whose long turn it is. Drills keep inside it, so that no liar can spoil them.
const (
	longTurnsPerEpoch             = 3 // for each authority
	leastLongTurn, longTurnMargin = time.Minute, 20 * time.Second
)

// longTurnAfter returns the start of this authority's first long turn at or after t.
func (c Config) longTurnAfter(t time.Time, length time.Duration) time.Time {
	return time.Unix(0, c.ownFrom((t.UnixNano()+int64(length)-1)/int64(length))*int64(length))
}

// earlyTurn returns when to drill for a newcomer. All authorities see it at once, and spread
// their drills over half an epoch, since drills in a row would add up their queues and pauses.
func (s *Survey) earlyTurn(now time.Time) time.Time {
	gap := min(s.config.period()/2, 2*s.doc.Length)
	turn := max(min(gap, s.doc.Length/2)/time.Duration(s.config.turns()), 1)
	return s.config.longTurnAfter(later(now.Add(s.config.Notice), s.lastDrill.Add(gap)), turn)
}

// ownFrom returns the first turn, from this one on, that is this authority's.
func (c Config) ownFrom(turn int64) int64 {
	return turn + ((int64(c.Rank)-turn)%c.turns()+c.turns())%c.turns()
}

const maxPerInterval = 3

// PerInterval returns how many drills, and how many probes of each relay, an authority
// makes in an interval: three, or fewer where they would take over an eighth of the time.
func (c Config) PerInterval() int {
	return int(min(max(int64(c.Interval)/(16*c.slotLength()*c.turns()), 1), maxPerInterval))
}

func (c Config) period() time.Duration { return c.Interval / time.Duration(c.PerInterval()) }

// freeTurn is turnAt, without the slots that a batch or a drill has taken.
func (s *Survey) freeTurn(t time.Time) int64 {
	slot := s.config.turnAt(t)
	for slot == s.batchSlot || slot == s.drillSlot {
		slot += s.config.turns()
	}
	return slot
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
