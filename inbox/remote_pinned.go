package inbox

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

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
	working  atomic.Int64 // the place to try first

	mu  sync.Mutex
	key keys.ID
}

func (p *pin) dial(ctx context.Context, _, _ string) (_ net.Conn, failures error) {
	p.mu.Lock()
	key, first := p.key, int(p.working.Load())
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

// roundTrip goes on to the next place if a machine cannot check the token, as when it is cut off from the store.
// Nothing of the call has then begun. The pin may be nil.
func (p *pin) roundTrip(transport *http.Transport, request *http.Request) (*http.Response, error) {
	if p == nil {
		return transport.RoundTrip(request)
	}
	for tries := 1; ; tries++ {
		place := p.working.Load()
		response, err := transport.RoundTrip(request)
		if err != nil || response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("WWW-Authenticate") == "" {
			return response, err
		}
		p.working.CompareAndSwap(place, (place+1)%int64(len(p.places)))
		if tries == len(p.places) || request.Body != nil && request.GetBody == nil {
			return response, nil
		}
		_ = response.Body.Close() // unread, which ends its connection
		transport.CloseIdleConnections()
		if request = request.Clone(request.Context()); request.Body != nil {
			request.Body, _ = request.GetBody() // it is in memory
		}
	}
}

func (p *pin) reached(place int, asked, shown keys.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.working.Store(int64(place)); p.key != asked || shown == asked {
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
	raw, err := dialAPI(ctx, "tcp", place)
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
