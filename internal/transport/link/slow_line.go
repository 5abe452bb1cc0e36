package link

import (
	"math"
	"time"

	"lanternpost/internal/base/clock"
)

const (
	// A user's line is slow once answers keep taking slowTrip, and until it has delivered a clientWindow more quickly, or for slowMemory.
	slowTrip, slowMemory = time.Second, time.Minute
	// slowFlight is how much of a slow line's time each class may have in flight, and crowdedFlight the same for a crowd in a tunnel.
	slowFlight, crowdedFlight = 4 * time.Second, time.Second
	// An answer on a slow line may take slowTrips of its round trips, up to longestAllowance, with nothing amiss.
	slowTrips, longestAllowance = 5, 20 * time.Second
)

// slowLine is the memory that a user's line takes seconds to answer. Every link, port and tunnel of a client
// crosses that line. If each started afresh, it would flood the line, fall silent, and so cause the next new start.
type slowLine struct {
	trip      time.Duration
	until     clock.Time
	quick     bool // the last answer was
	delivered int  // bytes, since the last slow answer
}

func (s *slowLine) holds(now clock.Time) bool { return now < s.until }

func (s *slowLine) answered(now clock.Time, trip time.Duration) {
	if s.quick = trip <= slowTrip; !s.quick {
		*s = slowLine{trip: trip, until: now + slowMemory}
	}
}

func (s *slowLine) deliver(size int) {
	if !s.quick { // a late report may cover any amount
		return
	}
	if s.delivered += size; s.delivered > clientWindow*MaxPacket {
		*s = slowLine{}
	}
}

// outlastOutage keeps the memory for as long as nothing can correct it.
func (s *slowLine) outlastOutage(now clock.Time) {
	if s.holds(now) {
		s.until = now + slowMemory
	}
}

// line returns what a client knows of its own line, or a relay of this peer's.
func (l *Link) line() *slowLine {
	if l.endpoint.key == nil {
		return &l.endpoint.ownLine
	}
	return &l.peerLine
}

// Slow reports whether the user's line has lately taken seconds to answer.
func (l *Link) Slow() bool { return l.line().holds(l.endpoint.now) }

// slowWindow returns the bytes of a class that a slow line may have in flight. The controller does not bound
// them in a tunnel or a deep buffer, where nothing is lost and the link's own backlog passes for another's queue.
func (l *Link) slowWindow(class Class) float64 {
	flight, most := slowFlight, float64(clientWindow*MaxPacket) // the rate may be that of a line that has just collapsed
	switch {
	case !l.Whole || !l.Slow():
		return math.Inf(1)
	case !l.tunnelled: // so the line drops such an excess
		most = math.Inf(1)
	case class == Bulk && l.out.rings[Chat].size >= crowd: // that chat keeps its circuits alive
		return 0
	case l.out.circuits() >= crowd:
		flight = crowdedFlight
	}
	return min(l.path.Delivered()*flight.Seconds(), most) + float64(l.line().delivered)
}

// Allowance returns how much of a silence the user's slow line explains.
func (l *Link) Allowance() time.Duration {
	if s := l.line(); s.holds(l.endpoint.now) {
		return min(slowTrips*s.trip, longestAllowance)
	}
	return 0
}

// turnRate returns the rate at which waiting chat leaves. In a slow tunnel the window sets that, and the controller may believe far more.
func (l *Link) turnRate() float64 {
	if l.tunnelled && l.Slow() {
		return min(l.Rate(Chat), max(l.path.Delivered(), MaxPacket))
	}
	return l.Rate(Chat)
}
