package bridge

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"lanternpost/internal/transport/bridge/wire"
	"lanternpost/internal/transport/tcp"
)

func TestAWebSocketGoesOnlyToItsOwnSite(t *testing.T) {
	site := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.UserAgent(), "Chrome/") || r.Header.Get("Origin") != "https://example.com" {
			t.Errorf("the headers are %v", r.Header)
		}
		switch r.URL.Path {
		case "/hidden":
			if socket, err := websocket.Accept(w, r, nil); err == nil {
				stream := wire.Stream(socket)
				defer stream.Close()
				_ = wire.Greet(stream)
				_, _ = io.Copy(io.Discard, stream)
			}
		case "/hidden-moved":
			http.Redirect(w, r, "https://example.com/hidden", http.StatusFound)
		case "/hidden-full":
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			http.NotFound(w, r)
		}
	}))
	site.Config.ErrorLog = log.New(io.Discard, "", 0)
	site.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if grease := hello.CipherSuites[0]&0x0f0f == 0x0a0a; !grease || hello.ServerName == "" || !slices.Equal(hello.SupportedProtos, []string{"http/1.1"}) {
			t.Errorf("the ClientHello is unlike a browser's: %+v", hello)
		}
		return nil, nil
	}}
	site.StartTLS()
	defer site.Close()
	roots, address := x509.NewCertPool(), site.Listener.Addr().String()
	roots.AddCert(site.Certificate())
	dial := func(ctx context.Context, network, to string) (net.Conn, error) {
		if to != address {
			t.Errorf("it dialled %s", to)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	for url, want := range map[string]string{
		"wss://example.com/hidden":       "",
		"wss://example.com/hidden-wrong": "404, so the secret",
		"wss://example.com/hidden-moved": "302",
		"wss://example.com/hidden-full":  "down or full",
		"wss://hidden.invalid/hidden":    "certificate is not trusted",
	} {
		line, _ := Parse(url + " address=" + address)
		c, err := connect(t.Context(), webSocketOpener(line, dial, roots), time.Minute)
		if err == nil {
			_ = c.stream.Close()
		}
		if (err == nil) != (want == "") || err != nil && (!strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hidden")) {
			t.Errorf("%s: %v", url, err)
		}
	}
}

func TestOnlyTheTryAfterAStalledHandshakeHasSmallPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var last, fault string
		line, _ := Parse("wss://example.com/hidden")
		open := webSocketOpener(line, func(ctx context.Context, _, _ string) (net.Conn, error) {
			if small := tcp.WantsSmallPackets(ctx); small != (last == "stall") {
				t.Errorf("after %q, small packets are wanted: %v", last, small)
			}
			near, far := net.Pipe()
			switch fault {
			case "outage":
				<-ctx.Done()
				return nil, ctx.Err()
			case "hang-up":
				_ = far.Close()
			}
			return near, nil
		}, nil)
		for _, fault = range []string{"outage", "hang-up", "stall", "stall", "hang-up", "outage"} {
			_, _ = connect(t.Context(), open, firstTimeout)
			last = fault
		}
	})
}
