package library_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime/pprof"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

var (
	started        *lanterntest.Network
	exampleNetwork = sync.OnceValue(func() *lanterntest.Network {
		ctx, cancel := context.WithTimeout(context.Background(), 2*testkit.Patience)
		defer cancel()
		started = testkit.Must(lanterntest.Start(ctx, lanterntest.Options{}))
		return started
	})
)

func sharedNetwork(testing.TB) *lanterntest.Network { return exampleNetwork() }

func TestMain(m *testing.M) {
	testkit.MostlyWaits()
	m.Run()
	if started != nil {
		if err := started.Close(); err != nil {
			panic(err)
		}
	}
}

// newClient starts a client of the shared network, after change has had its say.
func newClient(t *testing.T, change func(*lanternpost.Config)) *lanternpost.Client {
	return newClientOf(t, sharedNetwork(t), change)
}

func newClientOf(t *testing.T, network *lanterntest.Network, change func(*lanternpost.Config)) *lanternpost.Client {
	cfg := network.Config
	change(&cfg)
	c := testkit.Must(lanternpost.New(cfg))
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func dialEcho(t *testing.T, c *lanternpost.Client) net.Conn {
	t.Helper()
	conn, err := c.DialContext(testkit.Context(t), "tcp", testkit.Serve(t, testkit.Echo))
	if err != nil {
		t.Fatal(err)
	}
	testkit.CheckEcho(t, conn, 100)
	return conn
}

func TestConnIsANetConn(t *testing.T) {
	conn := dialEcho(t, sharedNetwork(t).NewClient(t))
	testkit.CheckEcho(t, conn, 1<<20)

	_ = conn.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	_, err := conn.Read(make([]byte, 1))
	if timeout, ok := errors.AsType[net.Error](err); !ok || !timeout.Timeout() || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read past the deadline: %v", err)
	}
	_ = conn.SetReadDeadline(time.Now().Add(testkit.Patience))

	testkit.Must(conn.Write([]byte("last words")))
	if err := conn.(*lanternpost.Conn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	if rest, err := io.ReadAll(conn); err != nil || string(rest) != "last words" {
		t.Errorf("after a half-close: %q, %v", rest, err)
	}
	_ = conn.Close()
	if _, err := conn.Write([]byte("x")); !errors.Is(err, net.ErrClosed) {
		t.Errorf("write after Close: %v", err)
	}
}

func TestCloseDeliversWhatWasWritten(t *testing.T) {
	sent, received := testkit.Random(100_000), make(chan []byte, 1)
	address := testkit.Serve(t, func(conn *net.TCPConn) {
		data, _ := io.ReadAll(conn)
		received <- data
	})
	c := sharedNetwork(t).NewClient(t)
	user := testkit.Must(c.NewUser("someone"))
	conn := testkit.Must(user.DialContext(testkit.Context(t), "tcp", address))
	testkit.Must(conn.Write(sent))
	if err := errors.Join(conn.Close(), user.Close(), c.Close()); err != nil {
		t.Fatal(err)
	}
	select {
	case got := <-received:
		if !bytes.Equal(got, sent) {
			t.Errorf("%d of %d bytes arrived", len(got), len(sent))
		}
	case <-testkit.Context(t).Done():
		t.Error("the destination's connection stayed open")
	}
}

func TestErrorsSayWhetherToRetry(t *testing.T) {
	c, closed := sharedNetwork(t).NewClient(t), sharedNetwork(t).NewClient(t)
	_ = closed.Close()
	for _, test := range []struct {
		client    *lanternpost.Client
		address   string
		kind      error
		retryable bool
	}{
		{c, "127.0.0.2:1", lanternpost.ErrNotAllowed, false},
		{c, "no port", lanternpost.ErrNotAllowed, false},
		{c, testkit.UnusedAddress(), lanternpost.ErrExitsCannotConnect, true},
		{closed, "127.0.0.1:1", lanternpost.ErrClosed, false},
		{closed.Isolate(), "127.0.0.1:1", lanternpost.ErrClosed, false},
	} {
		_, err := test.client.DialContext(testkit.Context(t), "tcp", test.address)
		typed, ok := errors.AsType[*lanternpost.Error](err)
		if !ok || !errors.Is(err, test.kind) || typed.Retryable() != test.retryable || strings.Contains(err.Error(), test.address) {
			t.Errorf("%s: got %v, want %v", test.address, err, test.kind)
		}
	}
	if _, err := c.DialContext(t.Context(), "udp", "127.0.0.1:1"); err == nil {
		t.Error("dialled UDP")
	}
}

func TestBadConfigIsRefused(t *testing.T) {
	key := keys.Generate().ID().String()
	for want, authorities := range map[string][]lanternpost.Authority{
		"0 authorities": nil,
		"hexadecimal":   {{Key: "abc", Address: "localhost:1"}},
		"host:port":     {{Key: key, Address: "localhost"}},
		"same key":      {{Key: key, Address: "localhost:1"}, {Key: strings.ToUpper(key), Address: "localhost:2"}},
	} {
		if _, err := lanternpost.New(lanternpost.Config{Authorities: authorities, MemoryOnly: true}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestSlowStartGivesAReason(t *testing.T) {
	c := testkit.Must(lanternpost.New(lanternpost.Config{
		MemoryOnly:  true,
		Authorities: []lanternpost.Authority{{Key: keys.Generate().ID().String(), Address: testkit.UnusedAddress()}},
	}))
	defer c.Close()
	var status lanternpost.Status
	for status = range c.Watch(testkit.Context(t)) {
		if status.Problem != nil {
			break
		}
	}
	if status.State != lanternpost.Starting || status.Problem == nil {
		t.Errorf("status: %+v", status)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := c.DialContext(ctx, "tcp", "localhost:1"); !errors.Is(err, lanternpost.ErrStaleDirectory) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("dial: %v", err)
	}
}

func TestReadyMeansThatAPathWorked(t *testing.T) {
	c := sharedNetwork(t).NewClient(t)
	unread := c.Watch(testkit.Context(t))
	if err := c.WaitDirectory(testkit.Context(t)); err != nil || c.Status().State != lanternpost.Idle {
		t.Fatalf("before a dial: %+v, %v", c.Status(), err)
	}
	dialEcho(t, c)
	if status := c.Status(); status.State != lanternpost.Ready || status.Tunnelled || status.Relays == 0 {
		t.Errorf("after a dial: %+v", status)
	}
	_ = c.Close()
	var last lanternpost.Status
	for last = range unread {
	}
	if last.State != lanternpost.Closed {
		t.Errorf("a slow subscriber's last status: %+v", last)
	}
}

// recordPaths makes a client note the path of its newest circuit.
func recordPaths(newest *path.Path) func(*lanternpost.Config) {
	return func(cfg *lanternpost.Config) {
		rig.Of(cfg).OnCircuit = func(_ string, circuit *client.Conn) { *newest = circuit.Path() }
	}
}

func TestIsolation(t *testing.T) {
	var newest path.Path
	root := newClient(t, recordPaths(&newest))
	distinct := func(next func(i int) *lanternpost.Client) (entries, exits int) {
		entrySet, exitSet := map[keys.ID]bool{}, map[keys.ID]bool{}
		for i := range 30 {
			_ = dialEcho(t, next(i)).Close()
			entrySet[newest.Entry.ID], exitSet[newest.Exit.ID] = true, true
		}
		return len(entrySet), len(exitSet)
	}
	if entries, exits := distinct(func(int) *lanternpost.Client { return root }); entries != 1 || exits != 1 {
		t.Errorf("one Client used %d entries and %d exits", entries, exits)
	}
	if entries, exits := distinct(func(int) *lanternpost.Client { return root.Isolate() }); entries != 1 || exits != 2 {
		t.Errorf("isolated Clients used %d entries and %d exits", entries, exits)
	}
	newUser := func(i int) *lanternpost.Client { return testkit.Must(root.NewUser(fmt.Sprint(i))) }
	if entries, exits := distinct(newUser); entries != 2 || exits != 2 {
		t.Errorf("users used %d entries and %d exits", entries, exits)
	}

	child := root.Isolate()
	kept, ended := dialEcho(t, root), dialEcho(t, child)
	_ = child.Close()
	testkit.CheckEcho(t, kept, 100)
	if _, err := ended.Read(make([]byte, 1)); !errors.Is(err, lanternpost.ErrClosed) {
		t.Errorf("a closed Client's connection: %v", err)
	}
}

func TestCloseWaitsForAllUsersAtOnce(t *testing.T) {
	const users, linger = 30, 2 * time.Second
	var signal radio
	gateway := newClient(t, signal.attach)
	var conns []net.Conn
	for i := range users {
		conns = append(conns, dialEcho(t, testkit.Must(gateway.NewUser(fmt.Sprint(i)))))
	}
	signal.noUDP.Store(true)
	signal.noTCP.Store(true)
	for _, conn := range conns {
		testkit.Must(conn.Write([]byte("never delivered")))
	}
	began := time.Now()
	_ = gateway.Close()
	if took := time.Since(began); took > users*linger/6 {
		t.Errorf("Close took %v", took)
	}
}

func TestKeepsItsEntryAcrossRestarts(t *testing.T) {
	dir, entries := t.TempDir(), map[keys.ID]bool{}
	for range 16 {
		var newest path.Path
		c := newClient(t, func(cfg *lanternpost.Config) { recordPaths(&newest)(cfg); cfg.StateDir = dir })
		dialEcho(t, c)
		entries[newest.Entry.ID] = true
		_ = c.Close()
	}
	if len(entries) != 1 {
		t.Errorf("used %d entries", len(entries))
	}
}

func TestLeavesNoTextOnDiskOrInLogs(t *testing.T) {
	const secret = "the minister's offshore account"
	dir, network := t.TempDir(), sharedNetwork(t)
	c := newClient(t, func(cfg *lanternpost.Config) {
		log := testkit.Must(os.Create(dir + "/log"))
		t.Cleanup(func() { _ = log.Close() })
		cfg.StateDir, cfg.Logger = dir, slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	})
	stream := testkit.Must(c.OpenStream(network.InboxAddress))
	testkit.Must(stream.Send(t.Context(), []byte(secret)))
	if err := errors.Join(stream.Flush(testkit.Context(t)), stream.Close(), c.Close()); err != nil {
		t.Fatal(err)
	}
	_, destination, _ := strings.Cut(network.InboxAddress, "@")
	for _, file := range testkit.Must(os.ReadDir(dir)) {
		data := string(testkit.Must(os.ReadFile(dir + "/" + file.Name())))
		if strings.Contains(data, secret) || strings.Contains(data, destination) {
			t.Errorf("%s holds the text or the destination", file.Name())
		}
	}
}

func TestCloseEndsEveryGoroutine(t *testing.T) {
	network, address := sharedNetwork(t), testkit.Serve(t, testkit.Echo)
	pprof.Do(t.Context(), pprof.Labels("owner", t.Name()), func(context.Context) {
		c := testkit.Must(lanternpost.New(network.Config))
		c.Watch(context.Background())
		testkit.CheckEcho(t, testkit.Must(c.Isolate().DialContext(testkit.Context(t), "tcp", address)), 100)
		testkit.Must(c.OpenStream(network.InboxAddress)) // never closed
		_ = c.Close()
	})
	var profile strings.Builder
	defer func() {
		if t.Failed() {
			t.Log(&profile)
		}
	}()
	testkit.Eventually(t, "the goroutines to end", func() bool {
		profile.Reset()
		_ = pprof.Lookup("goroutine").WriteTo(&profile, 1)
		return !strings.Contains(profile.String(), `"owner":"`+t.Name())
	})
}
