package route

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/pause"
)

const (
	// Each tick, every class sends a frame, so that a loss shows. A session ends after silentTicks without any.
	tick        = 200 * time.Millisecond
	silentTicks = 10
	// pace is the least time between the writes of a busy session, since a write costs more than the calls in it.
	pace = time.Millisecond
	// All of a machine's sessions share machineWrites a second, or each would have too few calls to gather any.
	// Each may still write once in slowestPace. See journal/replicas-on-machines.md.
	machineWrites = 1000
	slowestPace   = 25 * time.Millisecond
	// unreadBytes is more than a peer that keeps to its windows can send ahead.
	unreadBytes = int(Classes) * 2 * (window + MaxBody)
)

// peer keeps a session with another machine.
type peer struct {
	*Router
	place          int
	arrived, ready chan struct{} // there are frames to read, or to send
	soon           *time.Timer   // for news that wakes nobody
	stop           chan struct{}
	unheard        atomic.Int32 // ticks since a frame came straight from it

	// These belong to the goroutine of run.
	detour  int             // the machine that passes frames on while the link is silent
	first   uint64          // of the latest session, or of the hello that asks for one
	drained <-chan struct{} // closed once the calls of all earlier sessions have returned

	mu      sync.Mutex // also guards the sessions
	session *session   // only run changes it

	unreadMu sync.Mutex
	unread   []arrival
	held     int // bytes in unread
}

type arrival struct {
	class Class
	frame []byte
}

func newPeer(r *Router, place int) *peer {
	drained := make(chan struct{})
	close(drained)
	p := &peer{Router: r, place: place, detour: place, arrived: make(chan struct{}, 1), ready: make(chan struct{}, 1), stop: make(chan struct{}), drained: drained}
	p.soon = time.AfterFunc(tick, func() { nudge(p.ready) })
	return p
}

func draw() uint64 { return rand.Uint64() | 1 }

func nudge(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// greets reports whether this machine is the one that says hello.
func (p *peer) greets() bool { return p.self < p.place }

func (p *peer) receive(class Class, frame []byte) {
	p.unreadMu.Lock()
	defer p.unreadMu.Unlock()
	if p.held < unreadBytes {
		p.unread, p.held = append(p.unread, arrival{class, frame}), p.held+len(frame)
		nudge(p.arrived)
	}
}

func (p *peer) run() {
	defer p.endSession()
	ticks, rest := time.NewTimer(pause.ToBeat(tick)), time.NewTimer(pace) // in virtual time, timers of 0 crash the race detector
	defer ticks.Stop()
	defer rest.Stop()
	p.startAgain()
	for ready := p.ready; ; {
		select {
		case <-p.arrived:
			p.readAll()
		case <-ready:
			if wait := p.write(); wait > 0 {
				ready = nil
				rest.Reset(wait)
			}
		case <-rest.C:
			ready = p.ready
		case <-ticks.C:
			ticks.Reset(pause.ToBeat(tick))
			p.onTick()
		case <-p.stop:
			return
		}
	}
}

// write sends what waits, and returns how long to let more gather.
func (p *peer) write() (wait time.Duration) {
	if p.session == nil {
		return 0
	}
	items := p.session.flush(false)
	if items == 0 {
		return 0
	} else if items > 1 {
		wait = pace
	}
	return max(wait, p.writes.Reserve().Delay())
}

func (p *peer) readAll() {
	p.unreadMu.Lock()
	unread := p.unread
	p.unread, p.held = nil, 0
	p.unreadMu.Unlock()
	for _, a := range unread {
		p.read(a.class, headerOf(a.frame), a.frame[headerBytes:])
	}
}

func (p *peer) onTick() {
	p.tendLink()
	switch s := p.session; {
	case s == nil && p.greets():
		p.sendFirst(p.first)
	case s == nil:
	case s.silence >= silentTicks || s.overrun.Load():
		p.startAgain()
	default:
		s.silence++
		s.flush(true)
	}
}

func (p *peer) sendFirst(first uint64) {
	p.transmit(Chat, header{name: name{first: first}}.alone())
}

func (p *peer) read(class Class, h header, items []byte) {
	switch {
	case p.greets() && h.first != p.first:
		return
	case p.greets() && h.second == 0:
		p.startAgain()
		return
	case p.greets() && p.session == nil:
		p.beginSession(h.name)
	case h.second == 0 && h.first != p.first:
		p.endSession()
		p.first = h.first
		p.beginSession(name{h.first, draw()})
		return
	case h.second == 0 && p.session != nil: // its hello, once more
		return
	}
	if s := p.session; s != nil && s.name == h.name {
		if h.sent == aside {
			s.readAside(h.received, items)
		} else if !s.read(class, h, items) {
			p.startAgain()
		}
	} else if !p.greets() {
		p.sendFirst(h.first)
	}
}

// startAgain ends the session, if there is one, and asks for another.
func (p *peer) startAgain() {
	if p.endSession(); p.greets() {
		p.first = draw()
	}
	p.sendFirst(p.first)
}

func (p *peer) beginSession(n name) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.session = newSession(p, n)
	p.session.sendClaims()
}

func (p *peer) endSession() {
	s := p.session
	if s == nil {
		return
	}
	p.mu.Lock()
	p.session = nil
	for call := range s.cancels {
		s.cancel(call)
	}
	p.mu.Unlock()
	p.review(func() { delete(p.claims, s) })
	drained := make(chan struct{})
	p.drained = drained
	p.running.Go(func() {
		<-s.earlier
		s.served.Wait()
		close(drained)
	})
}
