package socks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

// proxy is a running Server.
type proxy struct {
	address string
	client  *lanternpost.Client
	newest  atomic.Pointer[client.Conn]
	stop    context.CancelFunc
}

func startProxy(t *testing.T, network *lanterntest.Network, server *Server) *proxy {
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	p, cfg := &proxy{address: listener.Addr().String()}, network.Config
	rig.Of(&cfg).OnCircuit = func(_ string, circuit *client.Conn) { p.newest.Store(circuit) }
	p.client = testkit.Must(lanternpost.New(cfg))
	server.Client, server.Logger = p.client, slog.New(slog.DiscardHandler)
	if server.MaxConnections == 0 {
		server.MaxConnections = 100
	}
	var ctx context.Context
	ctx, p.stop = context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- server.Serve(ctx, listener) }()
	t.Cleanup(func() {
		if err := errors.Join(<-done, p.client.Close()); err != nil {
			t.Error(err)
		}
	})
	return p
}

// connect sends the whole handshake and the early data in one write.
func (p *proxy) connect(t *testing.T, username, password, address, early string) (*net.TCPConn, replyCode) {
	t.Helper()
	conn, to := testkit.Must(net.Dial("tcp", p.address)), netip.MustParseAddrPort(address)
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testkit.Patience))
	testkit.Must(fmt.Fprintf(conn, "\x05\x01\x02\x01%c%s%c%s\x05\x01\x00\x01%s%s%s",
		len(username), username, len(password), password, to.Addr().AsSlice(), []byte{byte(to.Port() >> 8), byte(to.Port())}, early))
	answers := make([]byte, 14)
	if _, err := io.ReadFull(conn, answers); err != nil {
		t.Fatal(err)
	}
	return conn.(*net.TCPConn), replyCode(answers[5])
}

func TestProxy(t *testing.T) {
	network := lanterntest.New(t)
	for name, test := range map[string]func(*testing.T, *lanterntest.Network){
		"early data and half-close": testEarlyData, "refusals": testRefusals, "resets": testResets,
		"isolation": testIsolation, "limit": testLimit, "curl": testCurl, "MQTT": testMQTT,
	} {
		t.Run(name, func(t *testing.T) { test(t, network) })
	}
}

func testEarlyData(t *testing.T, network *lanterntest.Network) {
	answer := testkit.Random(1 << 20)
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		if question, err := io.ReadAll(conn); err == nil && string(question) == "early, late" {
			_, _ = conn.Write(answer)
		}
	})
	conn, code := startProxy(t, network, &Server{}).connect(t, "u", "p", address, "early, ")
	testkit.Must(conn.Write([]byte("late")))
	_ = conn.CloseWrite()
	if got, err := io.ReadAll(conn); code != succeeded || err != nil || !bytes.Equal(got, answer) {
		t.Errorf("reply %d, then %d bytes, %v", code, len(got), err)
	}
}

func testRefusals(t *testing.T, network *lanterntest.Network) {
	p := startProxy(t, network, &Server{})
	for address, want := range map[string]replyCode{"127.0.0.2:1": notAllowed, testkit.UnusedAddress(): hostUnreachable} {
		if _, code := p.connect(t, "u", "p", address, "early"); code != want {
			t.Errorf("%s: reply %d, want %d", address, code, want)
		}
	}
}

// A stream that is cut short must never look complete, at either end.
func testResets(t *testing.T, network *lanterntest.Network) {
	p, ends := startProxy(t, network, &Server{}), make(chan *net.TCPConn)
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		ends <- conn
		<-t.Context().Done()
	})
	reset := func(conn *net.TCPConn) { _ = conn.SetLinger(0); _ = conn.Close() }
	for _, cause := range []string{"destination", "program", "circuit", "proxy"} {
		program, _ := p.connect(t, "u", "p", address, "")
		destination, watched := <-ends, program
		switch cause {
		case "destination":
			reset(destination)
		case "program":
			reset(program)
			watched = destination
		case "circuit":
			p.newest.Load().Abort()
		case "proxy":
			p.stop()
		}
		_ = watched.SetDeadline(time.Now().Add(testkit.Patience))
		if _, err := io.ReadAll(watched); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("after the %s broke off: %v", cause, err)
		}
	}
}

func testIsolation(t *testing.T, network *lanterntest.Network) {
	address := testkit.Serve(t, testkit.Echo)
	for _, test := range []struct {
		gateway        bool
		varies         string
		entries, exits int
	}{
		{false, "nothing", 1, 1}, {false, "password", 1, 2}, {false, "username", 1, 2},
		{true, "nothing", 1, 1}, {true, "password", 1, 2}, {true, "username", 2, 2},
	} {
		p := startProxy(t, network, &Server{Gateway: test.gateway})
		entries, exits := map[keys.ID]bool{}, map[keys.ID]bool{}
		for i := range 30 {
			login := map[string]string{"username": "user", "password": "secret"}
			login[test.varies] = fmt.Sprint(i)
			conn, _ := p.connect(t, login["username"], login["password"], address, "")
			testkit.CheckEcho(t, conn, 10)
			path := p.newest.Load().Path()
			entries[path.Entry.ID], exits[path.Exit.ID] = true, true
		}
		if len(entries) != test.entries || len(exits) != test.exits {
			t.Errorf("%+v: used %d entries and %d exits", test, len(entries), len(exits))
		}
	}
}

func testLimit(t *testing.T, network *lanterntest.Network) {
	p := startProxy(t, network, &Server{MaxConnections: 1})
	first, _ := p.connect(t, "u", "p", testkit.Serve(t, testkit.Echo), "")
	second := testkit.Must(net.Dial("tcp", p.address))
	defer second.Close()
	_ = second.SetDeadline(time.Now().Add(handshakeTimeout / 2))
	if _, err := second.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("a connection past the limit: %v", err)
	}
	testkit.CheckEcho(t, first, 10)
}

func offlineServer(t *testing.T) *Server {
	root := testkit.Must(lanternpost.New(lanternpost.Config{
		MemoryOnly:  true,
		Authorities: []lanternpost.Authority{{Key: keys.Generate().ID().String(), Address: testkit.UnusedAddress()}},
	}))
	t.Cleanup(func() { _ = root.Close() })
	return &Server{Client: root}
}

func TestIdleUsernamesAreForgotten(t *testing.T) {
	server, now := offlineServer(t), time.Now()
	busy, _, _ := server.identify(request{username: "busy"}, now)
	idle, release, _ := server.identify(request{username: "idle"}, now)
	release(now)
	long, release, _ := server.identify(request{username: "long"}, now)
	release(now.Add(2*keepIdle - time.Minute))
	again, _, _ := server.identify(request{username: "busy"}, now.Add(2*keepIdle))
	server.identities.closing.Wait()
	if again != busy || idle.Status().State != lanternpost.Closed || len(server.identities.byName) != 2 {
		t.Errorf("kept the busy name: %v; the idle one is %s", again == busy, idle.Status().State)
	}
	if long.Status().State == lanternpost.Closed {
		t.Error("forgot a name a minute after its long connection ended")
	}
}

func TestANewPasswordForEachConnectionNeverFillsTheProxy(t *testing.T) {
	server, now := offlineServer(t), time.Now()
	busy, _, _ := server.identify(request{password: "busy"}, now)
	for i := range maxIdentities + 10 {
		now = now.Add(time.Millisecond)
		_, release, err := server.identify(request{password: fmt.Sprint(i)}, now)
		if err != nil || len(server.identities.byName) > maxIdentities {
			t.Fatalf("password %d: %v, with %d held", i, err, len(server.identities.byName))
		}
		release(now)
	}
	if again, _, _ := server.identify(request{password: "busy"}, now); again != busy {
		t.Error("forgot a password that was in use")
	}
}
