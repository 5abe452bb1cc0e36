package inbox

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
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

// errUnreached marks a failure before which nothing of a call has gone.
var errUnreached = errors.New("unreached")

func (p *pin) presentKey() keys.ID {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.key
}

func (p *pin) dial(ctx context.Context, _, place string) (net.Conn, error) {
	key := p.presentKey()
	secure, err := dialPinned(ctx, place, key)
	if err != nil {
		return nil, fmt.Errorf("%w%.0w", err, errUnreached)
	}
	p.reached(key, message.KeyOf(secure.ConnectionState().PeerCertificates[0]))
	return secure, nil
}

// roundTrip leaves a place that fails a call, as when it is cut off from any part of the store, and makes
// the call at the next if that is safe. If all fail, it returns the first answer. The pin may be nil.
func (p *pin) roundTrip(request *http.Request, trip func(*http.Request) (*http.Response, error)) (refusal *http.Response, failures error) {
	if p == nil {
		return trip(request)
	}
	first, count := p.working.Load(), int64(len(p.places))
	again := true
	for i := int64(0); i < count && again; i++ {
		place := (first + i) % count
		response, err := trip(requestAt(request, p.places[place]))
		if request.Context().Err() != nil {
			return response, err
		} else if err == nil && response.StatusCode != http.StatusServiceUnavailable {
			response.Body = placedAnswer{response.Body, request.Context(), p, place}
			return response, nil
		}
		p.leave(place)
		if again, failures = mayRepeat(request, response, err), errors.Join(failures, err); err == nil {
			refusal = cmp.Or(refusal, inMemory(response))
		}
	}
	if refusal != nil {
		return refusal, nil
	} else if !again && carriesFile(request) && !errors.Is(failures, errBadRequest) {
		return nil, message.BrokenOff{Cause: failures, Places: len(p.places)}
	}
	return nil, failures
}

func (p *pin) leave(place int64) { p.working.CompareAndSwap(place, (place+1)%int64(len(p.places))) }

// placedAnswer leaves the place that it comes from if it breaks off.
type placedAnswer struct {
	io.ReadCloser
	call  context.Context
	pin   *pin
	place int64
}

func (a placedAnswer) Read(p []byte) (int, error) {
	n, err := a.ReadCloser.Read(p)
	if err == nil || err == io.EOF || a.call.Err() != nil {
		return n, err
	}
	a.pin.leave(a.place)
	return n, message.BrokenOff{Cause: err, Places: len(a.pin.places)}
}

func carriesFile(request *http.Request) bool { return request.Body != nil && request.GetBody == nil }

func requestAt(request *http.Request, place string) *http.Request {
	request = request.Clone(request.Context())
	if request.URL.Host = place; request.GetBody != nil {
		request.Body, _ = request.GetBody() // it is in memory
	}
	return request
}

// mayRepeat reports whether a call that has failed had not begun, or can do nothing twice.
func mayRepeat(request *http.Request, response *http.Response, err error) bool {
	if errors.Is(err, errUnreached) {
		return true
	} else if carriesFile(request) {
		return false
	}
	tokenUnchecked := err == nil && response.Header.Get("WWW-Authenticate") != ""
	return tokenUnchecked || request.Method == http.MethodGet || request.Method == http.MethodPost && request.URL.Query().Get("key") != ""
}

// inMemory frees the connection of an answer that has only an error.
func inMemory(refusal *http.Response) *http.Response {
	defer refusal.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(refusal.Body, smallHeader)) // its status says enough
	refusal.Body = io.NopCloser(bytes.NewReader(text))
	return refusal
}

func (p *pin) reached(asked, shown keys.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.key != asked || shown == asked {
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
	for peer := range c.Peers {
		peersHost, _, _ := net.SplitHostPort(c.addressOfPeer(peer))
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
