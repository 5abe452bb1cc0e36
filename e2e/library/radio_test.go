package library_test

import (
	"context"
	"flag"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
	"lanternpost/lanterntest"
)

var listenFor = flag.Duration("listen", 0, "how long TestWakeUpsAnHour watches each phone")

// radioTail is how long a phone's radio stays up after a packet.
const radioTail = 5 * time.Second

// antenna notes when a client sends or receives anything, by UDP or TCP.
type antenna struct {
	udp.Socket
	blocksUDP bool
	forgets   time.Duration // if set, a NAT drops what arrives this long after the last write
	writtenAt atomic.Int64

	mu            sync.Mutex
	last          time.Time
	wakeUps       []string // their times
	uses, tunnels int
}

func (a *antenna) attach(cfg *lanternpost.Config) {
	rig.Of(cfg).WrapSocket = func(socket udp.Socket) udp.Socket { a.Socket = socket; return a }
	cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		a.use(1)
		return antennaConn{conn, a, sync.OnceFunc(func() { a.use(-1) })}, nil
	}
}

func (a *antenna) use(tunnels int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.last) > radioTail {
		a.wakeUps = append(a.wakeUps, time.Now().Format(time.TimeOnly))
	}
	a.last, a.uses, a.tunnels = time.Now(), a.uses+1, a.tunnels+tunnels
}

// take returns the counts since its last call, and how many TCP connections are open.
func (a *antenna) take() (wakeUps []string, uses, tunnels int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	wakeUps, uses, a.wakeUps, a.uses = a.wakeUps, a.uses, nil, 0
	return wakeUps, uses, a.tunnels
}

func (a *antenna) Write(batch []udp.Datagram) {
	a.writtenAt.Store(time.Now().UnixNano())
	if a.use(0); !a.blocksUDP {
		a.Socket.Write(batch)
	}
}

func (a *antenna) Read(batch []udp.Datagram) (int, error) {
	n, err := a.Socket.Read(batch)
	if a.forgets > 0 && time.Since(time.Unix(0, a.writtenAt.Load())) > a.forgets {
		return 0, err
	} else if n > 0 {
		a.use(0)
	}
	return n, err
}

type antennaConn struct {
	net.Conn
	antenna *antenna
	closed  func()
}

func (c antennaConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.antenna.use(0)
	return n, err
}

func (c antennaConn) Write(p []byte) (int, error) { c.antenna.use(0); return c.Conn.Write(p) }
func (c antennaConn) Close() error                { c.closed(); return c.Conn.Close() }

// startChat returns a phone whose stream has just had a message saved.
func startChat(t *testing.T, network *lanterntest.Network, a *antenna, keepAlive time.Duration) (*lanternpost.Client, func()) {
	cfg := network.Config
	cfg.KeepAlive = keepAlive
	a.attach(&cfg)
	c := testkit.Must(lanternpost.New(cfg))
	t.Cleanup(func() { _ = c.Close() })
	stream := testkit.Must(c.OpenStream(network.InboxAddress))
	send := func() {
		ctx := testkit.Context(t)
		testkit.Must(0, testkit.Must(stream.Send(ctx, []byte("hello"))).Wait(ctx))
	}
	send()
	return c, send
}

func TestASleepingPhoneIsSilentUntilItSends(t *testing.T) {
	t.Parallel()
	for name, blocksUDP := range map[string]bool{"UDP": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := &antenna{blocksUDP: blocksUDP}
			c, send := startChat(t, sharedNetwork(t), a, time.Second)
			c.Sleep()
			testkit.Eventually(t, "three keep-alives' worth of silence, with no tunnel left", func() bool {
				time.Sleep(3 * time.Second)
				_, uses, tunnels := a.take()
				return uses == 0 && tunnels == 0
			})
			send()
		})
	}
}

func TestWakeUpsAnHour(t *testing.T) {
	if *listenFor == 0 {
		t.Skip("a measurement; run it with -listen 20m")
	}
	network := testkit.Must(lanterntest.Start(testkit.Context(t), lanterntest.Options{}))
	t.Cleanup(func() { _ = network.Close() })
	for name, phone := range map[string]struct {
		keepAlive   time.Duration
		tls, sleeps bool
	}{
		"idle": {}, "idle at 100 s": {keepAlive: 100 * time.Second}, "idle at 100 s on TLS": {keepAlive: 100 * time.Second, tls: true},
		"asleep": {sleeps: true}, "asleep on TLS": {sleeps: true, tls: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := &antenna{blocksUDP: phone.tls}
			if c, _ := startChat(t, network, a, phone.keepAlive); phone.sleeps {
				c.Sleep()
			}
			a.take()
			time.Sleep(*listenFor)
			wakeUps, uses, _ := a.take()
			t.Logf("%.0f wake-ups an hour, and %d reads and writes in %v; the wake-ups were at %v", float64(len(wakeUps))/listenFor.Hours(), uses, *listenFor, wakeUps)
			if phone.sleeps && len(wakeUps) > 0 {
				t.Error("a sleeping phone was woken")
			}
		})
	}
}

func TestRepliesToIdlePhonesBehindANAT(t *testing.T) {
	if *listenFor == 0 {
		t.Skip("a measurement; run it with -listen 5m")
	}
	t.Parallel()
	network := testkit.Must(lanterntest.Start(testkit.Context(t), lanterntest.Options{}))
	t.Cleanup(func() { _ = network.Close() })
	waits := make([]time.Duration, 10)
	var phones sync.WaitGroup
	for i := range waits {
		cfg := network.Config
		(&antenna{forgets: 30 * time.Second}).attach(&cfg)
		c := testkit.Must(lanternpost.New(cfg))
		t.Cleanup(func() { _ = c.Close() })
		stream := testkit.Must(c.OpenStream(network.InboxAddress))
		testkit.Must(0, testkit.Must(stream.Send(t.Context(), []byte("hello"))).Wait(t.Context()))
		var id inbox.StreamID
		testkit.Must(0, id.UnmarshalText([]byte(stream.ID())))
		phones.Go(func() {
			time.Sleep(*listenFor/2 + time.Duration(i)*10*time.Second)
			sent := time.Now()
			testkit.Must(network.Inbox.Reply(t.Context(), id, []byte("hello"), ""))
			testkit.Must(stream.Receive(t.Context()))
			waits[i] = time.Since(sent).Round(10 * time.Millisecond)
		})
	}
	phones.Wait()
	t.Logf("behind a NAT that forgets a port in 30 s, replies took %v", waits)
	if slices.Max(waits) > 30*time.Second {
		t.Error("a reply waited for longer than the next test of the path")
	}
}
