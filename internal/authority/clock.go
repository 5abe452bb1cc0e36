package authority

import (
	"time"

	"lanternpost/internal/directory"
)

// wrongClock is the error past which an operator is told.
const wrongClock = 2 * time.Second

// leastTime is the time that the newest document proves, as nobody voted for it earlier than a lead before its start.
func (s agreed) leastTime() time.Time {
	if s.Latest() == nil {
		return time.Time{}
	}
	lead := directory.Lead(max(s.Published[0].Document.Length, s.Latest().Length))
	return s.Latest().Start.Add(time.Since(s.adoptedAt) - lead)
}

// clock is the machine's clock, but never behind the newest document. Documents cannot go back, so if a quorum's clocks
// were once fast, the network's time stays ahead. Otherwise nobody could join until the clocks had caught up with it.
// See journal/fast-authorities.md.
func (a *authority) clock() time.Time {
	return later(a.machineClock().Round(0), a.agreed.value().leastTime())
}

// clockError returns how far the machine's clock is ahead of the network's time.
func (a *authority) clockError() time.Duration {
	return a.log.ClockError() - max(0, a.agreed.value().leastTime().Sub(a.machineClock()))
}
