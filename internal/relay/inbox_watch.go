package relay

import (
	"context"
	"errors"
	"os"
	"time"

	"lanternpost/internal/base/clock"
)

// An exit that has heard nothing from a process of an inbox on any connection probes it, on a new one.
// If that fails, the exit warns the streams there, and each decides for itself. journal/watching.md has the costs.
const (
	// A probe asks for the prekey, which costs the inbox no cryptography. It waits this long to connect, and as long for the answer.
	prekeyRequest, probePatience = 0x81, 1500 * time.Millisecond
	// outageGap is the time between probes that cannot connect.
	outageGap = time.Second
	// After this many of those in a row, TCP may have backed off at either end for longer than a new connection takes.
	outageProbes = 2
	// Probes take sockets that no circuit accounts for.
	mostProbes = 64
)

// inboxWatch follows one destination, while a reusable circuit is connected to it or tries to be.
type inboxWatch struct {
	relay    *Relay
	address  string
	circuits map[*destination]*exitCircuit
	timer    clock.Timer

	heardAt, askedAt clock.Time
	failed           bool // the last probe
	warned           bool // since a probe last worked
	unreached        int  // probes since then that could not connect
}

func (r *Relay) watchInbox(x *exitCircuit, address string) {
	w := r.inboxes[address]
	if w == nil {
		w = &inboxWatch{relay: r, address: address, circuits: map[*destination]*exitCircuit{}, heardAt: r.endpoint.Now()}
		r.inboxes[address] = w
		w.Wake(r.endpoint.Now())
	}
	w.circuits[x.destination], x.destination.watch = x, w
}

// heard notes that the destination has shown life on this connection.
func (d *destination) heard(now clock.Time) {
	if d.watch != nil {
		d.heardAt, d.watch.heardAt = now, now
	}
}

func (d *destination) unwatch() {
	if w := d.watch; w != nil {
		delete(w.circuits, d)
		d.watch = nil
	}
}

// Wake implements clock.Waker.
func (w *inboxWatch) Wake(now clock.Time) {
	r, due := w.relay, max(w.heardAt, w.askedAt)+watchGap
	if w.unreached > 0 {
		due = w.askedAt + outageGap
	} else if w.failed {
		due = w.askedAt + watchGap
	}
	switch {
	case now < due:
		r.endpoint.Timers.WakeBy(&w.timer, w, clock.Lazy(due))
	case len(w.circuits) == 0 || r.ctx.Err() != nil:
		delete(r.inboxes, w.address)
	case r.probes >= mostProbes || r.endpoint.ShortOfCPU():
		r.endpoint.Timers.WakeBy(&w.timer, w, clock.Lazy(now+outageGap))
	default:
		r.probes++
		r.workers.Go(func() {
			answered, dialErr := w.probe()
			r.endpoint.Post(func() { w.conclude(now, dialErr, answered) })
		})
	}
}

// probe runs without the lock. Anything but silence is an answer.
func (w *inboxWatch) probe() (answered bool, dialErr error) {
	ctx, cancel := context.WithTimeout(w.relay.ctx, probePatience)
	defer cancel()
	conn, err := w.relay.config.Dial(ctx, w.address)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	_ = conn.SetLinger(0) // which holds no port afterwards
	_ = conn.SetDeadline(time.Now().Add(probePatience))
	if _, err = conn.Write([]byte{prekeyRequest}); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	return !errors.Is(err, os.ErrDeadlineExceeded), nil
}

func (w *inboxWatch) conclude(askedAt clock.Time, dialErr error, answered bool) {
	w.relay.probes--
	switch {
	case answered:
		if w.unreached >= outageProbes {
			w.renewSilentSince(w.askedAt)
		}
		w.failed, w.warned, w.unreached = false, false, 0
	case dialErr == nil || mayPass(dialErr): // or else the fault is the exit's own
		if w.failed = true; dialErr != nil {
			w.unreached++
		}
		if !w.warned && w.heardAt < askedAt {
			w.warn()
		}
	}
	w.askedAt = askedAt
	w.Wake(w.relay.endpoint.Now())
}

func (w *inboxWatch) warn() {
	w.warned = true
	for d, x := range w.circuits {
		if d.conn != nil {
			x.Stream.Warn()
			x.Update()
		}
	}
}

// renewSilentSince follows an outage. It starts each dial again, and resets the connections that have not been heard since then.
func (w *inboxWatch) renewSilentSince(since clock.Time) {
	for d, x := range w.circuits {
		if d.cancel != nil {
			d.redial()
		} else if d.heardAt < since && x.Err() == nil {
			d.interrupt(w.relay)
		}
	}
}
