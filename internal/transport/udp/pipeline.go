package udp

import (
	"net/netip"
	"runtime"
	"slices"
	"sync"

	"lanternpost/internal/base/threads"
)

const (
	// A smaller batch is sent at once, since handing it over would cost more.
	handOverBatch = 8
	maxPending    = 256 // datagrams, after which Write waits
)

// ListenForGateway is ListenDedicated for a client of many users. Sending is much of
// its work, so if it has a second core, large batches are sent from there.
func ListenForGateway(addr netip.AddrPort) (Socket, error) {
	s, err := ListenDedicated(addr, nil)
	if err != nil || runtime.GOMAXPROCS(0) == 1 {
		return s, err
	}
	p := &pipelined{Socket: s}
	p.changed.L = &p.mu
	go p.run()
	return p, nil
}

type pipelined struct {
	Socket
	mu              sync.Mutex
	changed         sync.Cond
	pending         []Datagram // each keeps its buffer for the next use
	sending, closed bool
}

func (p *pipelined) Write(batch []Datagram) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if (len(batch) < handOverBatch || threads.Reduced()) && !p.sending && len(p.pending) == 0 {
		p.Socket.Write(batch)
		return
	}
	for len(p.pending) >= maxPending && !p.closed {
		p.changed.Wait()
	}
	for _, d := range batch {
		if p.closed {
			return
		}
		n := len(p.pending)
		p.pending = slices.Grow(p.pending, 1)[:n+1]
		p.pending[n] = Datagram{Addr: d.Addr, Local: d.Local, Train: d.Train, Fits: d.Fits, Interface: d.Interface, Data: append(p.pending[n].Data[:0], d.Data...)}
	}
	p.changed.Broadcast()
}

func (p *pipelined) run() {
	var batch []Datagram
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.closed {
		if len(p.pending) == 0 {
			p.changed.Wait()
			continue
		}
		batch, p.pending, p.sending = p.pending, batch[:0], true
		p.changed.Broadcast()
		p.mu.Unlock()
		p.Socket.Write(batch)
		p.mu.Lock()
		p.sending = false
		p.changed.Broadcast()
	}
}

// Close sends what is pending first.
func (p *pipelined) Close() error {
	p.mu.Lock()
	for !p.closed && (p.sending || len(p.pending) > 0) {
		p.changed.Wait()
	}
	p.closed = true
	p.changed.Broadcast()
	p.mu.Unlock()
	return p.Socket.Close()
}
