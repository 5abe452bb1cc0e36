package tunnel

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"

	"golang.org/x/net/proxy"
)

// ErrProxy marks a failure at the proxy. Such errors name no address and no password.
var ErrProxy = errors.New("the proxy")

var proxyPorts = map[string]string{"http": "80", "https": "443", "socks5": "1080", "socks5h": "1080"}

// ParseProxy reads a proxy's URL. One without a scheme is HTTP, as in curl.
func ParseProxy(text string) (*url.URL, error) {
	text = strings.TrimSpace(text)
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" {
		return nil, fmt.Errorf(`%w is not a URL like "http://proxy.example:3128" or "socks5://127.0.0.1:1080"`, ErrProxy)
	}
	if proxyPorts[u.Scheme] == "" {
		return nil, fmt.Errorf("%w has the scheme %q, and only http, https, socks5 and socks5h are known", ErrProxy, u.Scheme)
	}
	u.Host = net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), proxyPorts[u.Scheme]))
	return u, nil
}

// Through returns a DialFunc that goes through a proxy, which it reaches with dial.
// The proxy resolves names.
func Through(via *url.URL, dial DialFunc) DialFunc {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := dial(ctx, "tcp", via.Host)
		if err != nil {
			return nil, fmt.Errorf("%w cannot be reached: %w", ErrProxy, withoutAddresses(err))
		}
		interrupt := context.AfterFunc(ctx, func() { _ = conn.Close() })
		through, err := askProxy(ctx, conn, via, address)
		if !interrupt() {
			err = ctx.Err()
		}
		if err != nil {
			_ = conn.Close()
			return nil, fmt.Errorf("%w gave no connection: %w", ErrProxy, withoutAddresses(err))
		}
		return through, nil
	}
}

func withoutAddresses(err error) error {
	for failure, ok := errors.AsType[*net.OpError](err); ok; failure, ok = errors.AsType[*net.OpError](err) {
		err = failure.Err
	}
	if failure, ok := errors.AsType[*net.DNSError](err); ok {
		return errors.New(failure.Err)
	}
	return err
}

// opened is a proxy.Dialer for a connection that is open already.
type opened struct{ net.Conn }

func (o opened) Dial(_, _ string) (net.Conn, error) { return o.Conn, nil }

func askProxy(ctx context.Context, conn net.Conn, via *url.URL, address string) (net.Conn, error) {
	switch via.Scheme {
	case "https":
		secure := tls.Client(conn, &tls.Config{ServerName: via.Hostname()})
		return secure, cmp.Or(secure.HandshakeContext(ctx), httpConnect(secure, via.User, address))
	case "http":
		return conn, httpConnect(conn, via.User, address)
	}
	socks, err := proxy.FromURL(via, opened{conn})
	if err != nil {
		return nil, err
	}
	return socks.Dial("tcp", address)
}

// httpConnect reads no further than the answer's head, since the client speaks first after it.
func httpConnect(conn net.Conn, user *url.Userinfo, address string) error {
	const maxHead = 16 << 10
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{"User-Agent": {""}}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxHead)), request) //nolint:bodyclose // the body is the tunnel
	switch {
	case err != nil:
		return errors.New("its answer is not HTTP; if it is a SOCKS proxy, begin its URL with socks5://")
	case response.StatusCode == http.StatusProxyAuthRequired:
		return errors.New("it wants a user name and a password; put them in its URL")
	case response.StatusCode/100 != 2:
		return fmt.Errorf("HTTP status %d; many proxies allow only entries on port 443", response.StatusCode)
	}
	return nil
}
