package pace

import (
	"math"
	"time"

	"lanternpost/internal/base/clock"
)

const (
	minRate = 1 << 10
	// Sending less than is delivered drains a queue in about drainTime.
	drainTime = 400 * time.Millisecond
	// A queue this far over its target, or this much loss, shows that the line is full.
	fullQueue, fullLoss = 50 * time.Millisecond, 0.2
	// After a loss an estimate falls to lossCut, or to competingCut beside TCP, as CUBIC's does.
	lossCut, competingCut = 0.88, 0.7
)

// signal is a Round as one class of traffic sees it.
type signal struct {
	Round
	delivered float64
	excess    time.Duration // of the queue over its target
	loss      float64       // zero unless it is congestion's
	held      bool
	competing bool // with TCP, which keeps the queue full
}

// estimate is what a line is thought to carry.
type estimate struct {
	start, ceiling float64
	// rate is less than capacity while a queue drains.
	capacity, rate float64
	// calm is how long it has been used without filling the line, and pressure the opposite.
	calm, pressure time.Duration
	cutAt          clock.Time
}

func (e *estimate) update(now clock.Time, s signal) {
	full := min(max(float64(s.excess)/float64(fullQueue), s.loss/fullLoss), 1)
	if full > 0 {
		e.follow(s, full)
		e.calm, e.pressure = 0, min(e.pressure+s.Elapsed, 3*time.Second)
	} else {
		e.grow(s)
		e.pressure = max(e.pressure-s.Elapsed/2, 0)
	}
	// Losses that were under way at the last cut call for no other.
	if s.loss > 0 && s.held && now-e.cutAt > s.RoundTrip {
		cut := lossCut
		if s.competing {
			cut = 1 - (1-competingCut)/max(s.Flows, 1)
		}
		e.capacity, e.cutAt = e.capacity*cut, now
	}
	e.capacity = min(max(e.capacity, minRate), e.ceiling)
	e.rate = e.capacity * min(max(1-float64(s.excess)/float64(drainTime), 0.5), 1)
}

// follow moves towards what the line delivered, the further the surer it is that the line is full.
func (e *estimate) follow(s signal, full float64) {
	const (
		noise   = 1.5 // within this factor, a round is averaged with those before
		halving = 500 * time.Millisecond
	)
	goal := min(s.delivered, noise*e.capacity)
	if !s.held {
		// It sent what it had, so others may have filled the line. It keeps room for its bursts unless that goes on.
		goal = min(s.delivered*(1+2*math.Exp2(-float64(e.pressure)/float64(halving))), e.capacity)
	}
	if goal > e.capacity/noise {
		full /= 2
	}
	if e.pressure == 0 { // one round may be a hiccup
		goal = max(goal, e.capacity/2)
	}
	e.capacity += full * (goal - e.capacity)
}

// grow is slow just after the line was full, and doubles each round trip after some seconds.
func (e *estimate) grow(s signal) {
	const slowest, acceleration, drift, ofTCP = 0.08, 0.08, 0.05, 0.25 // a second
	elapsed, roundTrip := s.Elapsed.Seconds(), max(s.RoundTrip, RoundLength).Seconds()
	var next float64
	switch {
	case s.competing: // as TCP does: a packet more in flight, each round trip
		next = e.capacity + s.Flows*Packet*elapsed/math.Pow(s.RoundTrip.Seconds(), 2)
	case 2*s.delivered < e.capacity:
		// A rate that is not used proves nothing, but the line may have recovered.
		e.calm += s.Elapsed / 4
		e.capacity = max(e.capacity, min(e.capacity*math.Exp(drift*elapsed), e.start))
	default:
		e.calm += s.Elapsed
		growth := min(slowest+acceleration*math.Pow(e.calm.Seconds(), 4), math.Ln2/max(roundTrip, elapsed))
		next = e.capacity*math.Exp(growth*elapsed) + ofTCP*Packet*elapsed/(roundTrip*roundTrip)
	}
	e.capacity = max(e.capacity, min(next, 3*s.delivered))
}
