package lanternpost

import (
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
	"lanternpost/internal/transport/udp"
)

// permitLife is how long datagrams leave on one look at a letter's permit. Twice that is less than the time for which the dropping of a key waits.
const permitLife = conversation.RecallTime * 2 / 5

// permitGate is a socket that sends nothing while it may be handed a sealed letter that must no longer leave.
// A call asks its permit once a second and then recalls its letter, but in a program that was suspended the links may resume first.
type permitGate struct {
	udp.Socket
	count atomic.Int64 // of the permits

	mu      sync.Mutex
	permits map[*line]*gatedPermit
	opened  time.Time // when all were last found to hold
}

// permit is a [conversation.File.Permit].
type permit func() (message.Address, error)

type gatedPermit struct {
	check     permit
	recall    func()
	held      atomic.Pointer[time.Time] // nil while the line's circuits hold nothing that was written under it
	recalling bool                      // under the gate's lock
}

func (p *gatedPermit) ask() (message.Address, error) {
	now := time.Now()
	inbox, err := p.check()
	if err == nil {
		p.held.Store(&now)
	}
	return inbox, err
}

// guard heeds a line's permit until release. The line asks through what it returns, so that the gate need not.
// If the gate finds that it fails, it has the letter recalled, since the call may be busy, and the client's other circuits wait meanwhile.
func (g *permitGate) guard(l *line, check permit, recall func()) permit {
	gated := &gatedPermit{check: check, recall: recall}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.permits[l] = gated
	g.count.Store(int64(len(g.permits)))
	return gated.ask
}

func (g *permitGate) release(l *line) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.permits, l)
	g.count.Store(int64(len(g.permits)))
}

// Write implements udp.Socket. The links resend what is still wanted.
func (g *permitGate) Write(batch []udp.Datagram) {
	if g.count.Load() == 0 || g.isOpen() {
		g.Socket.Write(batch)
	}
}

func (g *permitGate) recall(gated *gatedPermit) {
	before := gated.held.Load()
	gated.recall()
	g.mu.Lock()
	defer g.mu.Unlock()
	gated.held.CompareAndSwap(before, nil)
	gated.recalling = false
}

func (g *permitGate) isOpen() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if now.Sub(g.opened) < permitLife {
		return true
	}
	for _, gated := range g.permits {
		if held := gated.held.Load(); held == nil || now.Sub(*held) < permitLife {
			continue
		} else if gated.recalling {
			return false
		} else if _, err := gated.ask(); err != nil {
			gated.recalling = true
			go g.recall(gated) // which needs the lock that the writer has
			return false
		}
	}
	g.opened = now
	return true
}
