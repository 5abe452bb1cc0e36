package relay

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
)

// A reusable circuit may open this many connections a second, after a burst.
const connectRate, connectBurst = 5, 20

// Its middle cannot vouch for those, since it does not see them. So the exit does, for one in this time.
const vouchedConnectGap = 30 * time.Second

// followSignals ends and opens a reusable circuit's connections as its client asks. Each ends before
// the next begins, and the bytes that belong to none are dropped.
func (x *exitCircuit) followSignals(now clock.Time) {
	// A client that takes no answers cannot make the exit queue them.
	for x.begun && !x.destination.begun && x.Err() == nil && x.Stream.Writable() > 0 {
		note := x.Stream.SkipToSignal(now)
		if note == nil {
			break
		}
		if address, persist, connect := onion.ParseSignal(note); connect {
			x.reconnect(now, address, persist)
		}
	}
	if x.Stream.Signalled() {
		x.destination.interrupt(x.relay)
	}
	x.Refill()
}

func (x *exitCircuit) reconnect(now clock.Time, address string, persist bool) {
	switch r, doc := x.relay, x.relay.config.Directory.Current(); {
	case r.draining:
		r.stats.Refusals.Draining++
		x.Abort(reason.Draining)
	case x.Stream.Signalled(): // the client has given it up already
		x.Stream.Signal(onion.EndSignal(reason.Reset))
	case !doc.Allows(address):
		x.Stream.Signal(onion.EndSignal(r.refuseUnlisted(doc, x.request.Epoch)))
	case !x.mayConnect(now):
		x.Stream.Signal(onion.EndSignal(r.refuseForLoad().Code))
	default:
		x.connect(address, persist)
	}
}

// mayConnect counts a connection as one of the first middle's builds.
func (x *exitCircuit) mayConnect(now clock.Time) bool {
	x.starter.vouched = now >= x.vouchAt
	defer func() { x.starter.vouched = false }()
	ok := x.connects.Allow(now, connectRate, connectBurst, 1) && x.relay.mayHandshake(x.starter)
	if ok {
		x.vouchAt = now + vouchedConnectGap
	}
	return ok
}

// endConnection tells the client why its connection has ended, and leaves the circuit ready for the next.
func (x *exitCircuit) endConnection(why reason.Code) {
	x.destination.interrupt(x.relay)
	x.destination = new(destination)
	x.Stream.Signal(onion.EndSignal(why))
	x.Update()
}
