package lanternpost

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/url"
	"strings"
	"sync"

	"golang.org/x/net/http/httpproxy"

	"lanternpost/internal/transport/tunnel"
)

// proxy opens a client's TCP connections, through the proxy if there is one.
type proxy struct {
	direct, through tunnel.DialFunc
	covers          func(address string) bool
	logger          *slog.Logger

	mu      sync.Mutex
	problem error // of the last try
	warned  bool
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
	p.through, p.covers = tunnel.Through(via, cfg.Dial), func(string) bool { return true }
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
	return conn, err
}

func (p *proxy) note(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.problem = err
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
	}
	return withCause(err, p.problem)
}
