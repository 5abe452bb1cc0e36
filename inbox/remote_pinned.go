package inbox

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

// NewPinnedRemote returns a Remote for the reporters' port at KEY@HOST:PORT. Further HOST:PORTs of the inbox may
// follow, each after a comma, and are tried in turn. It sends a named token's secret only within TLS, and only to a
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
	remote.pin = &pin{places: append([]string{first.HostPort}, parts[1:]...), key: first.Key}
	remote.transport.ResponseHeaderTimeout, remote.transport.DialTLSContext = chunkTimeout, remote.pin.dial
	return remote, nil
}

// OnNewKey has a Remote from [NewPinnedRemote] tell of each new key of its inbox, with the address to store for the next run. Call it before any request.
func (r *Remote) OnNewKey(store func(address string)) {
	if r.pin != nil {
		r.pin.onNewKey = store
	}
}

// pin is where a reporter reaches an inbox, and under which key.
type pin struct {
	places   []string
	onNewKey func(address string)

	mu      sync.Mutex
	key     keys.ID
	working int // the place that last answered
}

func (p *pin) dial(ctx context.Context, _, _ string) (_ net.Conn, failures error) {
	p.mu.Lock()
	key, first := p.key, p.working
	p.mu.Unlock()
	for i := range p.places {
		place := (first + i) % len(p.places)
		secure, err := dialPinned(ctx, p.places[place], key)
		if err == nil {
			p.reached(place, key, message.KeyOf(secure.ConnectionState().PeerCertificates[0]))
			return secure, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func (p *pin) reached(place int, asked, shown keys.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.working = place; p.key != asked || shown == asked {
		return
	}
	if p.key = shown; p.onNewKey != nil {
		p.onNewKey(pinnedAddress(shown, p.places))
	}
}

func pinnedAddress(key keys.ID, places []string) string {
	return key.String() + "@" + strings.Join(places, ",")
}

func dialPinned(ctx context.Context, place string, key keys.ID) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", place)
	if err != nil {
		return nil, err
	}
	secure, err := message.Handshake(ctx, raw, key)
	if err != nil {
		_ = raw.Close() // nothing of the call has gone
	}
	return secure, err
}

// ReporterAddress returns the KEY@HOST:PORT of the reporters' port. If that listens on every interface, HOST is that of Address.
// If HOST is one of Peers, the same port of each other follows.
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
	places, public := []string{net.JoinHostPort(host, port)}, false
	for peer := range c.Peers {
		peersHost, _, _ := net.SplitHostPort(c.addressOfPeer(peer))
		if place := net.JoinHostPort(peersHost, port); !slices.Contains(places, place) {
			places = append(places, place)
		}
		public = public || strings.EqualFold(peersHost, host)
	}
	if !public { // the peers are on a network of their own
		places = places[:1]
	}
	return pinnedAddress(address.Key, places), err
}
