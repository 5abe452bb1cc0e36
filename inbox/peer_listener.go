package inbox

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/transport/tcp"
)

// relistenEvery is how often a machine looks up its own address.
const relistenEvery = 3 * time.Second

type lookUpFunc = func(ctx context.Context, network, host string) ([]netip.Addr, error)

// peerListener moves with its machine's address.
type peerListener struct {
	ctx  context.Context
	stop context.CancelFunc

	mu       sync.Mutex
	current  net.Listener
	deafness error
}

func newPeerListener(first net.Listener) *peerListener {
	ctx, stop := context.WithCancel(context.Background())
	return &peerListener{ctx: ctx, stop: stop, current: first}
}

func (l *peerListener) listener() net.Listener {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current
}

func (l *peerListener) Accept() (net.Conn, error) {
	for {
		current := l.listener()
		if conn, err := current.Accept(); err == nil || current == l.listener() {
			return conn, err
		}
	}
}

func (l *peerListener) Addr() net.Addr { return l.listener().Addr() }

func (l *peerListener) Close() error {
	l.stop()
	return l.listener().Close()
}

// trouble returns why it does not listen where it should.
func (l *peerListener) trouble() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.deafness
}

// follow runs until the listener is closed.
func (l *peerListener) follow(address func(context.Context) string) {
	for pause.For(l.ctx, relistenEvery) {
		l.moveTo(address(l.ctx), tcp.LookUp)
	}
}

func (l *peerListener) moveTo(address string, lookUp lookUpFunc) {
	next, err := l.successor(address, lookUp)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.deafness = err; next != nil && l.ctx.Err() == nil {
		l.current, next = next, l.current
	}
	if next != nil {
		_ = next.Close()
	}
}

// successor returns none if the listener is at the address already, or if that does not resolve just now.
func (l *peerListener) successor(address string, lookUp lookUpFunc) (next net.Listener, err error) {
	host, port, _ := net.SplitHostPort(address)
	own, wanted := l.Addr().(*net.TCPAddr).AddrPort(), []netip.Addr{netip.IPv6Unspecified(), netip.IPv4Unspecified()}
	if host != "" {
		wanted, _ = lookUp(l.ctx, "ip", host)
	}
	samePort := port == strconv.Itoa(int(own.Port()))
	if samePort && (own.Addr().IsUnspecified() || slices.ContainsFunc(wanted, func(a netip.Addr) bool { return a.Unmap() == own.Addr().Unmap() })) {
		trial, err := net.Listen("tcp", netip.AddrPortFrom(own.Addr(), 0).String()) // which fails if the machine has lost that address
		if err != nil {
			return nil, err
		}
		return nil, trial.Close()
	}
	for _, a := range wanted {
		listener, failure := net.Listen("tcp", net.JoinHostPort(a.Unmap().String(), port))
		if err = errors.Join(err, failure); failure == nil {
			return listener, nil
		}
	}
	return nil, err
}

// listenAt is net.Listen, which prefers IPv4 too, with tcp.LookUp.
func listenAt(ctx context.Context, address string) (net.Listener, error) {
	if host, port, _ := net.SplitHostPort(address); host != "" {
		found, err := tcp.LookUp(ctx, "ip", host)
		if err != nil {
			return nil, err
		}
		first := max(slices.IndexFunc(found, func(a netip.Addr) bool { return a.Unmap().Is4() }), 0)
		address = net.JoinHostPort(found[first].Unmap().String(), port)
	}
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}

// hasAddress reports whether an address is this machine's. To listen there does not show it, since a kernel may allow any address.
// But only an own address can be the source of a route, and asking for one sends nothing.
func hasAddress(address netip.AddrPort) bool {
	ip := address.Addr().Unmap()
	if ip.IsUnspecified() || ip.IsLoopback() {
		return true
	}
	var from *net.UDPAddr
	if ip.Is4() { // whose route would otherwise start at the subnet's first own address
		from = &net.UDPAddr{IP: ip.AsSlice()}
	}
	route, err := net.DialUDP("udp", from, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return false
	}
	defer route.Close()
	return route.LocalAddr().(*net.UDPAddr).IP.Equal(ip.AsSlice())
}
