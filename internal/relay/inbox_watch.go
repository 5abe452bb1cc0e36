package relay

import (
	"context"
	"errors"
	"os"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/directory/consensus"
)

// An exit that has heard nothing from a process of an inbox on any connection probes it, on a new one.
// If that fails, the exit warns the streams there, and each decides for itself. journal/watching.md has the costs.
const (
	// A probe asks for the prekey, which costs the inbox no cryptography. It waits this long to connect, and as long for the answer.
	prekeyRequest, probePatience = 0x81, 1500 * time.Millisecond
	// A dial that takes this long has lost its first packet at least, and its stream is warned.
	slowDial = 900 * time.Millisecond
	// outageGap is the time between probes of a process that stays silent.
	outageGap = time.Second
	// After outageProbes failures in a row, TCP may have backed off at either end for longer than a new connection takes.
	// A process that has only paused has returnGrace to answer its connections.
	outageProbes, returnGrace = 2, 500 * time.Millisecond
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
	failures         int        // of probes, in a row
	warned           bool       // since the first of those
	downAt           clock.Time // of the last probe that failed in an outage, until its end has been dealt with
}

func (r *Relay) watchInbox(x *exitCircuit, address string) {
	w := r.inboxes[address]
	if w == nil {
		w = &inboxWatch{relay: r, address: address, circuits: map[*destination]*exitCircuit{}, heardAt: r.endpoint.Now()}
		r.inboxes[address] = w
		w.Wake(r.endpoint.Now())
	}
	d := x.destination
	w.circuits[d], d.watch = x, w
	d.slowDial = time.AfterFunc(slowDial, func() {
		r.endpoint.Post(func() {
			if d.cancel != nil && d.watch != nil && x.Err() == nil {
				x.Stream.Warn()
				x.Update()
			}
		})
	})
}

// warnUnproven warns the streams that took a ready connection and have heard nothing, as a slow dial of their own would.
func (r *Relay) warnUnproven(address string) {
	if w := r.inboxes[address]; w != nil {
		for d, x := range w.circuits {
			if d.unproven && x.Err() == nil {
				x.Stream.Warn()
				x.Update()
			}
		}
	}
}

// heard notes that the destination has shown life on this connection.
func (d *destination) heard(now clock.Time) {
	if d.watch != nil {
		d.heardAt, d.watch.heardAt, d.unproven = now, now, false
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
	if w.downAt != 0 && w.failures == 0 {
		w.renew()
	}
	r, due := w.relay, max(w.heardAt, w.askedAt)+watchGap
	if w.failures > 0 && w.heardAt < w.askedAt {
		due = w.askedAt + outageGap
	} else if w.failures > 0 {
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
	conn, err := w.relay.call(ctx, w.address)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	_ = conn.SetLinger(0) // which holds no port afterwards
	_ = conn.SetDeadline(time.Now().Add(probePatience))
	if _, err = conn.Write([]byte{prekeyRequest}); err == nil {
		var n int
		n, err = conn.Read(make([]byte, consensus.MaxPrekeySize))
		w.relay.called.exchanged(1, n)
	}
	return !errors.Is(err, os.ErrDeadlineExceeded), nil
}

func (w *inboxWatch) conclude(askedAt clock.Time, dialErr error, answered bool) {
	e := w.relay.endpoint
	w.relay.probes--
	switch w.askedAt = askedAt; {
	case answered:
		if w.failures, w.warned = 0, false; w.downAt != 0 {
			e.Timers.WakeBy(&w.timer, w, clock.Lazy(e.Now()+returnGrace))
			return
		}
	case dialErr == nil || mayPass(dialErr): // or else the fault is the exit's own
		if w.failures++; w.heardAt >= askedAt {
			break
		}
		if w.failures >= outageProbes {
			w.downAt = askedAt
		}
		if !w.warned {
			w.warn()
		}
	}
	w.Wake(e.Now())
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

// renew follows an outage. It starts each dial again, and resets the connections that have not been heard since.
func (w *inboxWatch) renew() {
	since := w.downAt
	w.downAt = 0
	for d, x := range w.circuits {
		if d.cancel != nil {
			d.redial()
		} else if d.heardAt < since && x.Err() == nil {
			d.interrupt(w.relay)
		}
	}
}
