package inbox

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

// NewPinnedRemote returns a Remote for the reporters' port at KEY@HOST:PORT. Further HOST:PORTs of the inbox may
// follow, each after a comma. It then chooses among the machines as [Connect] does. It sends a named token's secret only within TLS, and only to a
// server that holds KEY or a key to which that has handed over. Once it has met such a key, it refuses the earlier ones.
func NewPinnedRemote(address, secret string) (*Remote, error) {
	parts := strings.Split(address, ",")
	first, err := message.ParseAddress(parts[0])
	for _, place := range parts[1:] {
		err = errors.Join(err, message.CheckHostPort(place))
	}
	if err != nil {
		return nil, err
	}
	remote := NewRemote("https://"+first.HostPort, secret)
	remote.pin = &pin{places: append([]string{first.HostPort}, parts[1:]...), key: first.Key, told: first.Key}
	remote.transport.ResponseHeaderTimeout, remote.transport.DialTLSContext = chunkTimeout, remote.pin.dial
	if len(parts) > 1 {
		remote.findAmong(originsOf("https", remote.pin.places), remote.pin.offered)
	}
	return remote, nil
}

// OnNewKey has a Remote from [NewPinnedRemote] tell of each new key or machine of its inbox, with the address to store for the next run. Call it before any request.
func (r *Remote) OnNewKey(store func(address string)) {
	if r.pin != nil {
		r.pin.onNewKey = store
	}
}

// tellOfNewAddress runs within a call, so that a program that ends does not cut the storing short.
func (r *Remote) tellOfNewAddress() {
	p := r.pin
	if p == nil || p.onNewKey == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	places, grown := p.places, false
	if r.finder != nil {
		places, grown = r.finder.takeGrowth()
	}
	if grown || p.key != p.told {
		p.told = p.key
		p.onNewKey(pinnedAddress(p.key, places))
	}
}

// pin is where a reporter was told to reach an inbox, and under which key.
type pin struct {
	places   []string
	onNewKey func(address string)
	direct   atomic.Bool // a machine has named one of the places

	mu        sync.Mutex
	key, told keys.ID
}

// offered returns none to a reporter who comes through tunnels, and who may not want to be seen at the machines themselves.
func (p *pin) offered(told routes) []origin {
	if slices.ContainsFunc(told.Reporters, func(place string) bool { return slices.Contains(p.places, place) }) {
		p.direct.Store(true)
	} else if !p.direct.Load() {
		return nil
	}
	return originsOf("https", told.Reporters)
}

func (p *pin) presentKey() keys.ID {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.key
}

func (p *pin) dial(ctx context.Context, _, place string) (net.Conn, error) {
	asked := p.presentKey()
	secure, err := dialSecurely(ctx, place, func(ctx context.Context, raw net.Conn) (*tls.Conn, error) { return message.Handshake(ctx, raw, asked) })
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.key == asked {
		p.key = message.KeyOf(secure.ConnectionState().PeerCertificates[0])
	}
	return secure, nil
}

func pinnedAddress(key keys.ID, places []string) string {
	return key.String() + "@" + strings.Join(places, ",")
}

// ReporterAddress returns the KEY@HOST:PORT of the reporters' port. If that listens on every interface, HOST is that of Address.
// The same port of each of Peers follows, except for private addresses behind a public HOST that is no peer.
func (c Config) ReporterAddress() (string, error) {
	host, port, err := net.SplitHostPort(c.Reporters)
	if err != nil {
		return "", fmt.Errorf(`the inbox has no port for reporters: add reporters = ":7403" to %s, and restart it`, ConfigFile)
	}
	text, err := c.SourceAddress()
	address, _ := message.ParseAddress(text) // unless there is an error, it was just written
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(address.HostPort)
	}
	places, isPeer := []string{net.JoinHostPort(host, port)}, false
	for _, peer := range c.machines().Addresses() {
		peersHost, _, _ := net.SplitHostPort(peer)
		if place := net.JoinHostPort(peersHost, port); !slices.Contains(places, place) {
			places = append(places, place)
		}
		isPeer = isPeer || strings.EqualFold(peersHost, host)
	}
	if !isPeer && !isPrivatePlace(places[0]) {
		places = slices.DeleteFunc(places, isPrivatePlace)
	}
	return pinnedAddress(address.Key, places), err
}

func isPrivatePlace(place string) bool {
	parsed, _ := netip.ParseAddrPort(place) // a name may be public
	return parsed.Addr().IsPrivate()
}
