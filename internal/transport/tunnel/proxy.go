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
	"net/textproto"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/net/proxy"

	"lanternpost/internal/transport/tcp"
)

// ErrProxy marks a failure at the proxy. Such errors name no address and no password.
var ErrProxy = errors.New("the proxy")

var proxyPorts = map[string]string{"http": "80", "https": "443", "socks5": "1080", "socks5h": "1080"}

var schemePrefix = regexp.MustCompile(`^[a-zA-Z0-9]+://`)

const encodeAdvice = "in a user name or password, percent-encode / as %2F, ? as %3F, # as %23 and % as %25"

// ParseProxy reads a proxy's URL. One without a scheme is HTTP, as in curl. It refuses any in
// which part of a password could pass for the host.
func ParseProxy(text string) (*url.URL, error) {
	text = strings.TrimSpace(text)
	if !schemePrefix.MatchString(text) {
		text = "http://" + text
	}
	scheme, rest, _ := strings.Cut(text, "://")
	at := strings.LastIndex(rest, "@")
	account, host := rest[:max(at, 0)], strings.TrimSuffix(rest[at+1:], "/")
	u, err := url.Parse(scheme + "://" + host)
	if err != nil || u.Hostname() == "" || strings.ContainsAny(host, "/?#") {
		return nil, fmt.Errorf(`%w is not a URL like "http://user:password@proxy.example:3128" or "socks5://127.0.0.1:1080"; %s`, ErrProxy, encodeAdvice)
	}
	if proxyPorts[u.Scheme] == "" {
		return nil, fmt.Errorf("%w has the scheme %q, and only http, https, socks5 and socks5h are known", ErrProxy, u.Scheme)
	}
	u.Host = net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), proxyPorts[u.Scheme]))
	if account == "" {
		return u, nil
	}
	rawName, rawPassword, _ := strings.Cut(account, ":")
	name, nameErr := url.PathUnescape(rawName)
	password, passwordErr := url.PathUnescape(rawPassword)
	if nameErr != nil || passwordErr != nil || strings.ContainsAny(account, "/?#") {
		return nil, fmt.Errorf("%w has a URL that can be read in two ways; %s", ErrProxy, encodeAdvice)
	}
	u.User = url.UserPassword(name, password)
	return u, nil
}

// Through returns a DialFunc that goes through a proxy, which it reaches with dial.
// The proxy resolves names.
func Through(via *url.URL, dial DialFunc) DialFunc {
	logins := newLogins()
	return func(ctx context.Context, _, address string) (through net.Conn, err error) {
		if via.User == nil {
			return openThrough(ctx, via, dial, address)
		}
		err = logins.try(ctx, func() (err error) {
			through, err = openThrough(ctx, via, dial, address)
			return err
		})
		return through, err
	}
}

func openThrough(ctx context.Context, via *url.URL, dial DialFunc, address string) (net.Conn, error) {
	conn, err := dial(ctx, "tcp", via.Host)
	if err != nil {
		return nil, fmt.Errorf("%w cannot be reached: %w", ErrProxy, tcp.WithoutAddresses(err))
	}
	tcp.StopKeepAlives(conn)
	interrupt := context.AfterFunc(ctx, func() { _ = conn.Close() })
	through, err := askProxy(ctx, conn, via, address)
	if !interrupt() {
		err = ctx.Err()
	}
	if err == nil {
		return through, nil
	}
	_ = conn.Close()
	if !errors.Is(err, ErrProxy) {
		err = fmt.Errorf("%w gave no connection: %w", ErrProxy, tcp.WithoutAddresses(err))
	}
	return nil, err
}

// opened is a proxy.Dialer for a connection that is open already.
type opened struct{ net.Conn }

func (o opened) Dial(_, _ string) (net.Conn, error) { return o.Conn, nil }

func askProxy(ctx context.Context, conn net.Conn, via *url.URL, address string) (net.Conn, error) {
	switch via.Scheme {
	case "https":
		secure := tls.Client(conn, &tls.Config{ServerName: via.Hostname()})
		if err := secure.HandshakeContext(ctx); err != nil {
			return nil, err
		}
		return secure, httpConnect(secure, via.User, address)
	case "http":
		return conn, httpConnect(conn, via.User, address)
	}
	socks, err := proxy.FromURL(via, opened{conn})
	if err != nil {
		return nil, err
	}
	through, err := socks.Dial("tcp", address)
	if err == nil {
		return through, nil
	}
	if refusal, refused := strings.CutPrefix(tcp.WithoutAddresses(err).Error(), "unknown error "); refused {
		return nil, errors.New(refusal)
	}
	switch tcp.WithoutAddresses(err).Error() { // the package has no values for these errors
	case "no acceptable authentication methods", "username/password authentication failed":
		return nil, loginError(via.User)
	case fmt.Sprint("unexpected protocol version ", 'H'):
		return nil, errors.New("it answers in HTTP; begin its URL with http://")
	}
	return nil, err
}

func loginError(user *url.Userinfo) error {
	if user == nil {
		return fmt.Errorf("%w wants a user name and a password; put them in its URL", ErrProxy)
	}
	return errLoginRefused
}

// httpConnect reads no further than the answer's head, since the client speaks first after it.
func httpConnect(conn net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{"User-Agent": {""}}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	limited := &io.LimitedReader{R: conn, N: maxHead}
	for answers := bufio.NewReader(limited); ; {
		status, header, err := readHead(answers)
		switch {
		case err != nil && limited.N == 0:
			return errors.New("its answer is too long")
		case errors.Is(err, io.EOF) && limited.N < maxHead:
			return errors.New("it hung up in the middle of its answer")
		case err != nil && limited.N == maxHead:
			return errors.New("it hung up without an answer; if it is a SOCKS proxy, begin its URL with socks5://")
		case err != nil:
			return err
		case status/100 != 1: // or else the final answer follows (RFC 9110, section 15.2)
			return connectError(status, header, user, address)
		}
	}
}

const maxHead = 16 << 10

var statusLine = regexp.MustCompile(`^HTTP/\d\.\d +(\d{3})( |$)`)

// readHead reads an answer to CONNECT. Unlike http.ReadResponse, it ignores what the head says of a body (RFC 9110, section 9.3.6).
func readHead(answers *bufio.Reader) (status int, header textproto.MIMEHeader, _ error) {
	errNotHTTP := errors.New("its answer is not HTTP; if it is a SOCKS proxy, begin its URL with socks5://")
	if first, err := answers.Peek(1); err != nil {
		return 0, nil, err
	} else if first[0] != 'H' {
		return 0, nil, errNotHTTP
	}
	line, err := answers.ReadString('\n')
	if err != nil {
		return 0, nil, err
	}
	parts := statusLine.FindStringSubmatch(strings.TrimRight(line, "\r\n"))
	if parts == nil {
		return 0, nil, errNotHTTP
	}
	status, _ = strconv.Atoi(parts[1]) // it is three digits
	header, err = textproto.NewReader(answers).ReadMIMEHeader()
	if errors.As(err, new(textproto.ProtocolError)) { // whose text may name the address
		err = errors.New("its answer has a malformed header")
	}
	return status, header, err
}

// connectError says what a final status means, and returns nil for success.
func connectError(status int, header textproto.MIMEHeader, user *url.Userinfo, address string) error {
	switch {
	case status/100 == 2:
		return nil
	case status == http.StatusProxyAuthRequired:
		if ways := strings.Join(header.Values("Proxy-Authenticate"), ","); ways != "" && !strings.Contains(strings.ToLower(ways), "basic") {
			return fmt.Errorf("%w does not offer basic authentication, the only kind that this program has", ErrProxy)
		}
		return loginError(user)
	case status >= http.StatusBadGateway && status <= http.StatusGatewayTimeout:
		return fmt.Errorf("HTTP status %d, so it could not reach the entry", status)
	case strings.HasSuffix(address, ":443"):
		return fmt.Errorf("HTTP status %d", status)
	}
	return fmt.Errorf("HTTP status %d; many proxies allow only entries on port 443", status)
}
