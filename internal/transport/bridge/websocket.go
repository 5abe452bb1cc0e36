package bridge

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/coder/websocket"
	utls "github.com/refraction-networking/utls"

	"lanternpost/internal/transport/bridge/wire"
	"lanternpost/internal/transport/tcp"
	"lanternpost/internal/transport/tunnel"
)

// browser is the one whose ClientHello and headers are imitated.
var browser = utls.HelloChrome_Auto

var (
	errCertificate = errors.New("its certificate is not trusted: the network may be intercepting TLS, or this device's clock may be wrong")
	errNoWebSocket = errors.New("its web server gave no WebSocket")
)

// webSocketOpener reaches a bridge behind a web server. Nil roots are the system's.
func webSocketOpener(line Line, dial tunnel.DialFunc, roots *x509.CertPool) opener {
	// TLS begins with full packets, which some lines silently drop. Small ones set the
	// client apart from a browser, so only a try that follows a stalled handshake has them.
	var stalled atomic.Bool
	return func(ctx context.Context) (net.Conn, error) {
		if stalled.Swap(false) {
			ctx = tcp.WithSmallPackets(ctx)
		}
		raw, err := dial(ctx, "tcp", line.address)
		if err != nil {
			return nil, err
		}
		tcp.StopKeepAlives(raw)
		var socket *websocket.Conn
		secure, err := handshake(ctx, raw, &utls.Config{ServerName: line.site.Hostname(), RootCAs: roots})
		if err == nil {
			socket, err = upgrade(ctx, secure, line)
		} else if errors.Is(err, context.DeadlineExceeded) {
			stalled.Store(true)
		}
		if err != nil {
			_ = raw.Close()
			return nil, err
		}
		return wire.Stream(socket), nil
	}
}

// handshake offers only HTTP/1.1, as the browser does for a WebSocket.
func handshake(ctx context.Context, raw net.Conn, config *utls.Config) (net.Conn, error) {
	spec, err := utls.UTLSIdToSpec(browser)
	if err != nil {
		return nil, err
	}
	spec.Extensions = slices.DeleteFunc(spec.Extensions, func(extension utls.TLSExtension) bool {
		_, forHTTP2 := extension.(*utls.ApplicationSettingsExtensionNew)
		return forHTTP2
	})
	for _, extension := range spec.Extensions {
		if alpn, ok := extension.(*utls.ALPNExtension); ok {
			alpn.AlpnProtocols = []string{"http/1.1"}
		}
	}
	conn := utls.UClient(raw, config, utls.HelloCustom)
	if err := conn.ApplyPreset(&spec); err != nil {
		return nil, err
	}
	err = conn.HandshakeContext(ctx)
	if errors.As(err, new(*utls.CertificateVerificationError)) { // which names the host
		err = errCertificate
	}
	return abruptTLS{conn}, err
}

// abruptTLS closes without an alert, which could wait for seconds behind what a hanging bridge has not read.
type abruptTLS struct{ *utls.UConn }

func (c abruptTLS) Close() error { return c.NetConn().Close() }

// upgrade sends the secret. Its errors are its own, since the library's repeat the URL and the server's words.
func upgrade(ctx context.Context, secure net.Conn, line Line) (*websocket.Conn, error) {
	transport := &http.Transport{
		DialTLSContext:         func(context.Context, string, string) (net.Conn, error) { return secure, nil },
		MaxResponseHeaderBytes: 16 << 10,
	}
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	socket, answer, err := websocket.Dial(ctx, line.site.String(), &websocket.DialOptions{ //nolint:bodyclose // the body is the socket
		HTTPClient: &http.Client{Transport: transport, CheckRedirect: stay},
		HTTPHeader: http.Header{
			"User-Agent":      {"Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/" + browser.Version + ".0.0.0 Safari/537.36"},
			"Origin":          {"https://" + line.site.Host},
			"Accept-Encoding": {"gzip, deflate, br, zstd"},
			"Accept-Language": {"en-US,en;q=0.9"},
			"Cache-Control":   {"no-cache"},
			"Pragma":          {"no-cache"},
		},
	})
	switch {
	case err == nil:
		return socket, nil
	case !errors.Is(err, websocket.ErrBadStatus):
		return nil, errNoWebSocket
	case answer.StatusCode >= http.StatusInternalServerError:
		return nil, fmt.Errorf("HTTP status %d, so it is down or full", answer.StatusCode)
	case answer.StatusCode == http.StatusUpgradeRequired:
		return nil, errNoWebSocket
	}
	return nil, fmt.Errorf("HTTP status %d, so the secret in its line may be wrong", answer.StatusCode)
}
