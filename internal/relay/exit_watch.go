package relay

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/cell"
)

// Nobody sends on an idle circuit, so its exit could die unnoticed until the next heartbeat. A middle therefore pings an exit
// that has been quiet, and tells all its legs to that exit of a silence. journal/watching.md has the costs.
const (
	// watchGap is how long a watched neighbour may be quiet before it is asked.
	watchGap = 3 * time.Second
	// alarmSilence outlasts a few lost packets and a short pause, since an alarm wakes phones.
	alarmSilence = 1500 * time.Millisecond
	// A middle sends one ping for so many bytes of its line's rate. With their answers, those are under 2% of its packets at peak.
	bytesForPing = 80 * cell.MaxBody
)

// exitWatch is a middle's timer for one link to an exit.
type exitWatch struct {
	exit      *peer
	timer     clock.Timer
	hasTurn   bool // to ping, when the timer fires
	alarmedAt clock.Time
}

// watchExit watches the peer for as long as it has legs.
func (p *peer) watchExit() {
	if p.watch == nil {
		p.watch = &exitWatch{exit: p}
		p.watch.wakeBy(p.relay.endpoint.Now() + watchGap)
	}
}

func (w *exitWatch) wakeBy(due clock.Time) {
	w.exit.relay.endpoint.Timers.WakeBy(&w.timer, w, clock.Lazy(due))
}

// Wake implements clock.Waker. Pings take turns, so a middle with many quiet exits asks each less often.
func (w *exitWatch) Wake(now clock.Time) {
	p, r, hadTurn := w.exit, w.exit.relay, w.hasTurn
	switch w.hasTurn = false; {
	case p.gone || len(p.hops) == 0:
		p.watch = nil
	case !p.Open() || p.Silence() > 0 || r.endpoint.ShortOfCPU(): // a silent link asks by itself
		w.wakeBy(now + watchGap)
	case now < p.HeardAt()+watchGap:
		w.wakeBy(p.HeardAt() + watchGap)
	default:
		if !hadTurn {
			turn := max(now, r.nextPingAt)
			r.nextPingAt = turn + time.Duration(bytesForPing/r.endpoint.Bandwidth()*float64(time.Second))
			if w.hasTurn = turn > now; w.hasTurn {
				w.wakeBy(turn)
				return
			}
		}
		p.Ping()
		w.wakeBy(now + watchGap)
	}
}

// raiseAlarm tells every leg to the exit of a long silence, once.
func (w *exitWatch) raiseAlarm() {
	p := w.exit
	if e := p.relay.endpoint; w.alarmedAt <= p.HeardAt() && !e.ShortOfCPU() && p.silentFor(alarmSilence) {
		w.alarmedAt = e.Now()
		for _, h := range p.hops {
			if m, ok := h.(*middleLeg); ok {
				m.checkSilence()
			}
		}
	}
}
