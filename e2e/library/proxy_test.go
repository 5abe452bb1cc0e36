package library_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
)

func splice(client net.Conn, address string, welcome string) {
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer server.Close()
	_, _ = io.WriteString(client, welcome)
	go func() { _, _ = io.Copy(client, server) }()
	_, _ = io.Copy(server, client)
}

// Both proxies want the user "a@b" and the password "secret".
func httpProxy(conn *net.TCPConn) {
	request, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil || request.Method != http.MethodConnect {
		return
	}
	if request.Header.Get("Proxy-Authorization") != "Basic YUBiOnNlY3JldA==" {
		_, _ = io.WriteString(conn, "HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
		return
	}
	splice(conn, request.Host, "HTTP/1.0 200 Connection established\r\nVia: test\r\n\r\n")
}

func socksProxy(conn *net.TCPConn) {
	for _, step := range [][2]string{{"\x05\x02\x00\x02", "\x05\x02"}, {"\x01\x03a@b\x06secret", "\x01\x00"}, {"\x05\x01\x00\x01", ""}} {
		got := make([]byte, len(step[0]))
		if _, err := io.ReadFull(conn, got); err != nil || string(got) != step[0] {
			return
		}
		_, _ = io.WriteString(conn, step[1])
	}
	var to struct {
		Addr [4]byte
		Port uint16
	}
	if binary.Read(conn, binary.BigEndian, &to) == nil {
		splice(conn, netip.AddrPortFrom(netip.AddrFrom4(to.Addr), to.Port).String(), "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00")
	}
}

// leaks counts what a client sends by any way but its proxy.
type leaks struct {
	udp.Socket
	count atomic.Int64
}

func (l *leaks) Write(batch []udp.Datagram) { l.count.Add(int64(len(batch))) }

func (l *leaks) watch(cfg *lanternpost.Config, proxy string) {
	rig.Of(cfg).WrapSocket = func(socket udp.Socket) udp.Socket {
		l.Socket = socket
		return l
	}
	cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != proxy {
			l.count.Add(1)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

func TestNothingGoesAroundAProxy(t *testing.T) {
	t.Parallel()
	for scheme, serve := range map[string]func(*net.TCPConn){"HTTP": httpProxy, "socks5": socksProxy} {
		for _, entries := range []bool{true, false} {
			var l leaks
			address := testkit.Serve(t, serve)
			c := newClient(t, func(cfg *lanternpost.Config) {
				l.watch(cfg, address)
				cfg.Proxy = scheme + "://a%40b:secret@" + address + "/"
				if !entries {
					cfg.Entries = nil
				}
			})
			testkit.CheckEcho(t, dialEcho(t, c), 100_000)
			if l.count.Load() > 0 || !c.Status().Tunnelled {
				t.Errorf("%s: %d leaks, %+v", scheme, l.count.Load(), c.Status())
			}
			_ = c.Close()
		}
	}
}

func TestAProxyThatFailsIsNamedAndNotPassedBy(t *testing.T) {
	t.Parallel()
	for want, address := range map[string]string{
		"refused the user name and password": testkit.Serve(t, httpProxy),
		"the proxy cannot be reached":        testkit.UnusedAddress(),
		"begin its URL with socks5://":       testkit.Serve(t, socksProxy),
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			var l leaks
			c := newClient(t, func(cfg *lanternpost.Config) {
				l.watch(cfg, address)
				cfg.Proxy = "user:hidden@" + address
			})
			testkit.Eventually(t, "the cause", func() bool {
				problem := c.Status().Problem
				return problem != nil && strings.Contains(problem.Error(), want)
			})
			if said := c.Status().Problem.Error(); l.count.Load() > 0 || strings.Contains(said, "hidden") || strings.Contains(said, "127.0.0.1") {
				t.Errorf("%d leaks, and the problem %q", l.count.Load(), said)
			}
		})
	}
}

func TestAProxyThatSaysYesAndPassesNothingOnIsNamed(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(net.Conn){
		"a close": func(net.Conn) {},
		"silence": func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) },
		"a page": func(conn net.Conn) {
			_, _ = conn.Read(make([]byte, 4096))
			_, _ = io.WriteString(conn, "<html>Log in</html>")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address := testkit.Serve(t, func(conn *net.TCPConn) {
				_, _ = http.ReadRequest(bufio.NewReader(conn))
				_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
				then(conn)
			})
			c := newClient(t, func(cfg *lanternpost.Config) { cfg.Proxy = address })
			testkit.Eventually(t, "the cause", func() bool { return errors.Is(c.Status().Problem, lanternpost.ErrProxy) })
		})
	}
}
