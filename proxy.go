package lanternpost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http/httpproxy"

	"lanternpost/internal/transport/tunnel"
)

// proxy opens a client's TCP connections, through the proxy if there is one.
type proxy struct {
	direct, through tunnel.DialFunc
	via             *url.URL // or nil
	covers          func(address string) bool
	logger          *slog.Logger

	mu      sync.Mutex
	problem error // of the last try
	warned  bool
	// A proxy may say yes and pass nothing on, so a connection works only once its far end has answered.
	working    int  // those that are open
	unanswered bool // one has been opened since the last answer
}

func (p *proxy) configure(cfg Config, getenv func(string) string) error {
	p.direct, p.logger = cfg.Dial, cfg.Logger
	variable := func(name string) string {
		return cmp.Or(strings.TrimSpace(getenv(name)), strings.TrimSpace(getenv(strings.ToLower(name))))
	}
	text := cmp.Or(cfg.Proxy, variable("HTTPS_PROXY"), variable("ALL_PROXY"), variable("HTTP_PROXY"))
	if text == "" || strings.EqualFold(text, "direct") {
		p.covers = func(string) bool { return false }
		return nil
	}
	via, err := tunnel.ParseProxy(text)
	if err != nil {
		return err
	}
	p.via, p.through, p.covers = via, tunnel.Through(via, cfg.Dial), func(string) bool { return true }
	if cfg.Proxy == "" { // the environment's, which spares loopback addresses too
		// That package only matches NO_PROXY here. It would take a proxy that it cannot parse for none.
		choose := (&httpproxy.Config{HTTPSProxy: "proxy.invalid", NoProxy: variable("NO_PROXY")}).ProxyFunc()
		p.covers = func(address string) bool {
			chosen, err := choose(&url.URL{Scheme: "https", Host: address})
			return chosen != nil || err != nil
		}
	}
	return nil
}

func (p *proxy) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if !p.covers(address) {
		return p.direct(ctx, network, address)
	}
	conn, err := p.through(ctx, network, address)
	if !errors.Is(err, context.Canceled) {
		p.note(err)
	}
	if err != nil {
		return nil, err
	}
	return &proxiedConn{Conn: conn, proxy: p}, nil
}

var errNothingPasses = fmt.Errorf("%w gave a connection, but the network has not answered through it; it may want a login in a browser, or block the entry", tunnel.ErrProxy)

// proxiedConn tells its proxy whether the far end answers: in TLS, as an entry does, or to an authority's request in HTTP.
type proxiedConn struct {
	net.Conn
	proxy *proxy
	asked atomic.Uint32 // the first byte written
	first sync.Once
	works bool // under the proxy's lock
}

func (c *proxiedConn) Write(data []byte) (int, error) {
	if len(data) > 0 {
		c.asked.CompareAndSwap(0, uint32(data[0]))
	}
	return c.Conn.Write(data)
}

func (c *proxiedConn) Read(data []byte) (int, error) {
	const tlsAlert, tlsHandshake = 21, 22
	n, err := c.Conn.Read(data)
	if n > 0 {
		c.first.Do(func() {
			c.setWorks(data[0] == tlsHandshake || data[0] == tlsAlert || data[0] == 'H' && c.asked.Load() != tlsHandshake)
		})
	}
	return n, err
}

func (c *proxiedConn) Close() error {
	c.first.Do(func() {})
	c.setWorks(false)
	return c.Conn.Close()
}

func (c *proxiedConn) setWorks(works bool) {
	p := c.proxy
	p.mu.Lock()
	defer p.mu.Unlock()
	if works {
		p.working, p.unanswered = p.working+1, false
	} else if c.works {
		p.working--
	}
	c.works = works
}

func (p *proxy) note(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.problem, p.unanswered = err, err == nil
	if err != nil && !p.warned {
		p.warned = true
		p.logger.Warn("a connection through the proxy failed; the client keeps trying, and never goes around it", "error", err)
	}
}

// explain adds the proxy's last failure to an error that it may have caused.
func (p *proxy) explain(err error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if errors.Is(err, tunnel.ErrProxy) {
		return err
	} else if p.unanswered && p.working == 0 {
		return withCause(err, errNothingPasses)
	}
	return withCause(err, p.problem)
}
