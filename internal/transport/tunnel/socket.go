package tunnel

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/transport/routing"
	"lanternpost/internal/transport/udp"
)

// Config describes a client's ways to its entries.
type Config struct {
	Dial DialFunc
	// Proxied, if set, reports whether Dial reaches an address through a proxy. Such an entry is sent no UDP.
	Proxied func(address string) bool
	// NAT64, if set, finds the network's gateway. It is called when an IPv4 address is silent.
	NAT64 func(context.Context) netip.Prefix
	// Listen, if set, opens a socket to replace the inner one, so that each network sees another port.
	Listen func() (udp.Socket, error)
	// KeepAlive is the longest that an open link stays quiet.
	KeepAlive time.Duration
	// Changed is called after Tunnelled or Problem may have changed.
	Changed func()
	// Moved, if set, is called after the socket has changed its port or its routes unasked, and says whether
	// the device has left its network. Entries go on sending the old way until their links next speak. If it has left, Resume must follow.
	Moved func(left bool)
}

// Socket is a client's udp.Socket. It reaches each entry by UDP at whichever of its
// addresses works, or by TLS where that is better. Links see one address throughout.
type Socket struct {
	udp.Socket
	config   Config
	roaming  *roamingSocket    // the inner socket, or nil without Config.Listen
	pinned   bool              // its datagrams are, since the system picks their address
	received chan udp.Datagram // from every tunnel
	direct   []udp.Datagram    // Write's scratch space
	ctx      context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	mu       sync.Mutex
	peers    map[netip.AddrPort]*peer // by name
	byAddr   map[netip.AddrPort]*peer
	visit    *visit
	network  *networkWatch // nil without Config.Listen
	swept    time.Time
	deadline time.Time // the caller's
	woken    bool      // the inner deadline is in the past, to make Read look at received
}

// visit is what the socket has learned during its stay on one network, beside each peer's route.
type visit struct {
	nat64    netip.Prefix
	lookups  backoff
	udpFails bool      // it did for the last entry, so the next gets a tunnel at once
	udpAt    time.Time // when UDP last worked for any entry, or the port was new
}

// Wrap returns a Socket that owns inner.
func Wrap(inner udp.Socket, config Config) *Socket {
	s := &Socket{
		Socket: inner, config: config, received: make(chan udp.Datagram, queueLength),
		peers: map[netip.AddrPort]*peer{}, byAddr: map[netip.AddrPort]*peer{}, visit: new(visit),
	}
	if config.Listen != nil {
		s.roaming = &roamingSocket{socket: inner, listen: config.Listen}
		s.network = &networkWatch{sourceTo: sourceTo, routeTo: routing.To, longestPause: config.KeepAlive + sleepPause}
		s.Socket, s.pinned = s.roaming, inner.LocalAddr().Addr().IsUnspecified()
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// peer needs mu.
func (s *Socket) peer(name netip.AddrPort, now time.Time) *peer {
	p := s.peers[name]
	if p == nil {
		p = &peer{name: name, route: route{udp: name, tunnelled: s.visit.udpFails}, writtenAt: now}
		s.peers[name] = p
		s.index(p)
	}
	return p
}

// index works out a peer's addresses again. It needs mu.
func (s *Socket) index(p *peer) {
	s.unindex(p)
	p.addrs = []netip.AddrPort{p.name}
	if p.addr6.IsValid() && p.addr6 != p.name {
		p.addrs = append(p.addrs, p.addr6)
	}
	p.proxied = slices.ContainsFunc(p.addrs, s.proxied)
	p.tunnelled = p.tunnelled || p.proxied
	if !p.proxied && s.visit.nat64.IsValid() && translatable(p.name.Addr()) {
		p.addrs = append(p.addrs, netip.AddrPortFrom(embed(s.visit.nat64, p.name.Addr()), p.name.Port()))
	}
	for _, addr := range p.addrs {
		if s.network != nil {
			s.network.watch(addr)
		}
		if addr == p.name || s.byAddr[addr] == nil { // one entry cannot take another's datagrams
			s.byAddr[addr] = p
		}
	}
	if !slices.Contains(p.addrs, p.udp) {
		p.udp = p.name
	}
}

func (s *Socket) unindex(p *peer) {
	for _, addr := range p.addrs {
		if s.byAddr[addr] == p {
			delete(s.byAddr, addr)
		}
	}
}

// Introduce tells the socket the second address, if any, of the entry at addr.
func (s *Socket) Introduce(addr, addr6 netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.followNetwork(time.Now(), sourceLife)
	p := s.peer(addr, time.Now())
	p.addr6 = addr6
	p.muted = p.muted && time.Since(p.writtenAt) < s.config.KeepAlive+sleepPause // or no link is left from before the move
	s.index(p)
}

// Report takes what a link to the entry at addr has seen. A link reports a few times a
// second while it is busy or unanswered. The result changes when the link should measure its path anew.
func (s *Socket) Report(addr netip.AddrPort, report Report) (route int) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.followNetwork(now, sourceLife)
	p := s.peer(addr, now)
	if report.Silence == 0 && !p.tunnelled {
		s.visit.udpAt, p.crowded = now, false
	}
	wasTunnelled := p.tunnelled
	if p.report(now, report) {
		s.dial(p, now)
	}
	if p.tunnelled != wasTunnelled && s.ctx.Err() == nil {
		s.workers.Go(s.config.Changed)
	}
	if p.silent(now, copySilence) && !p.proxied && translatable(addr.Addr()) {
		s.findNAT64(now)
	}
	if r := p.trial.rehearsal; r != nil && p.tunnel != nil {
		p.tunnel.queueFrames(r.due(now))
	} else if !p.tunnelled && now.Sub(p.switchedAt) > tunnelSilence { // the entry has followed by now
		p.hangUp()
	}
	return p.switches
}

// findNAT64 needs mu.
func (s *Socket) findNAT64(now time.Time) {
	const lookupTimeout = 2 * time.Second
	if s.config.NAT64 == nil || s.ctx.Err() != nil || !s.visit.lookups.try(now, 2*lookupTimeout, 30*time.Second) {
		return
	}
	if s.network != nil { // so that a move before the answer is noticed
		s.network.watch(netip.AddrPortFrom(wellKnownPrefix.Addr(), 1))
	}
	asked := s.visit
	s.workers.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, lookupTimeout)
		defer cancel()
		prefix := s.config.NAT64(ctx)
		s.mu.Lock()
		defer s.mu.Unlock()
		asked.nat64 = prefix
		for _, p := range s.peers {
			s.index(p)
		}
	})
}

// Write implements udp.Socket.
func (s *Socket) Write(batch []udp.Datagram) {
	now := time.Now()
	s.direct = s.direct[:0]
	s.mu.Lock()
	s.followNetwork(now, sourceLife)
	s.sweep(now)
	for _, d := range batch {
		s.send(s.peer(d.Addr, now), d.Data, d.Train, now)
	}
	if s.pinned && s.network.pin(s.direct, now) && s.followNetwork(now, 0) {
		s.direct = s.direct[:0]
	}
	s.mu.Unlock()
	if len(s.direct) > 0 {
		s.Socket.Write(s.direct)
	}
}

// send queues a datagram on the peer's tunnel, or in direct, or both. It needs mu.
func (s *Socket) send(p *peer, data []byte, train bool, now time.Time) {
	if p.muted {
		return
	}
	p.writtenAt = now
	copies := p.copies(now, p.tunnel == nil)
	if copies {
		p.unsure = append(p.unsure[:0], data...)
		if s.roaming != nil && !p.proxied && p.wantsNewPort(now, s.visit.udpAt) {
			s.changePort(now)
		}
	}
	if p.tunnelled && p.tunnel != nil {
		p.tunnel.queue(data)
	} else if p.tunnelled {
		s.dial(p, now)
	}
	switch {
	case p.proxied:
	case copies:
		for _, addr := range p.addrs {
			s.direct = append(s.direct, udp.Datagram{Addr: addr, Data: data})
		}
	case !p.tunnelled:
		s.direct = append(s.direct, udp.Datagram{Addr: p.udp, Data: data, Train: train})
	}
}

func (s *Socket) sweep(now time.Time) {
	if now.Sub(s.swept) < idleTimeout {
		return
	}
	s.swept = now
	for name, p := range s.peers {
		if now.Sub(p.writtenAt) > idleTimeout {
			p.close()
			s.unindex(p)
			delete(s.peers, name)
		}
	}
}

// Read implements udp.Socket.
func (s *Socket) Read(batch []udp.Datagram) (int, error) {
	for {
		if n := s.readTunnelled(batch); n > 0 {
			return n, nil
		}
		n, err := s.Socket.Read(batch)
		if errors.Is(err, os.ErrDeadlineExceeded) && s.rearm() {
			continue
		}
		kept, leftTLS := s.nameSenders(batch[:n])
		if leftTLS {
			s.config.Changed()
		}
		if kept > 0 || n == 0 || err != nil {
			return kept, err
		}
	}
}

func (s *Socket) readTunnelled(batch []udp.Datagram) int {
	n := min(len(batch), len(s.received))
	for i := range n {
		d := <-s.received
		data := batch[i].Data[:cap(batch[i].Data)]
		batch[i] = udp.Datagram{Addr: d.Addr, Data: data[:copy(data, d.Data)]}
	}
	return n
}

// nameSenders gives UDP datagrams the address that links know, and reports whether a route
// has left TLS. It drops those that came around a proxy, since an answer would tell an entry
// that it had guessed the client's address. The others move to the front of batch.
func (s *Socket) nameSenders(batch []udp.Datagram) (kept int, leftTLS bool) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, d := range batch {
		switch p := s.byAddr[d.Addr]; {
		case p == nil && s.proxied(d.Addr), p != nil && p.proxied:
			continue
		case p != nil:
			wasTunnelled := p.tunnelled
			p.heard(now, d.Addr)
			d.Addr, d.Local = p.name, netip.Addr{}
			if wasTunnelled && !p.tunnelled {
				leftTLS, s.visit.udpFails = true, false
			}
		}
		batch[i] = batch[kept]
		batch[kept] = d
		kept++
	}
	return kept, leftTLS
}

func (s *Socket) proxied(addr netip.AddrPort) bool {
	return s.config.Proxied != nil && s.config.Proxied(addr.String())
}

// wake interrupts Read, which thus waits on the kernel and not on a channel.
func (s *Socket) wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.woken {
		s.woken = true
		_ = s.Socket.SetReadDeadline(time.Unix(1, 0)) // fails only once closed
	}
}

// rearm undoes wake, and reports whether there was one to undo.
func (s *Socket) rearm() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	woken := s.woken
	s.woken = false
	return woken && s.Socket.SetReadDeadline(s.deadline) == nil
}

// SetReadDeadline implements udp.Socket.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deadline = deadline
	if s.woken {
		return nil
	}
	return s.Socket.SetReadDeadline(deadline)
}

// Tunnelled reports whether any entry is being reached over TLS. One that links
// have left does not count, nor one that has lain idle while UDP worked for another.
func (s *Socket) Tunnelled() bool {
	return s.anyInUse(func(p *peer) bool {
		return p.tunnelled && p.tunnel != nil && s.visit.udpAt.Sub(p.writtenAt) < probeLife
	})
}

// Problem returns ErrCrowded while that keeps the client from an entry, and otherwise nil.
func (s *Socket) Problem() error {
	if s.anyInUse(func(p *peer) bool { return p.crowded }) {
		return ErrCrowded
	}
	return nil
}

// Tunnels reports whether datagrams for the entry at addr go by TLS.
func (s *Socket) Tunnels(addr netip.AddrPort) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.peers[addr] != nil && s.peers[addr].tunnelled
}

func (s *Socket) anyInUse(matches func(*peer) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		if matches(p) && time.Since(p.writtenAt) < s.config.KeepAlive+sleepPause {
			return true
		}
	}
	return false
}

// HangUp closes the tunnels, whose later end would otherwise wake the radio. The next datagram opens another.
func (s *Socket) HangUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		p.hangUp()
		p.unsure = nil
	}
}

// Close closes the tunnels and the inner socket.
func (s *Socket) Close() error {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.workers.Wait()
	return s.Socket.Close()
}
