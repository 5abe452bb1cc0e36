package library_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/rig"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/udp"
	"lanternpost/lanterntest"
)

// radio is a phone's network. Its UDP address can change, and UDP and TCP can each be blocked.
type radio struct {
	socket       atomic.Pointer[udp.Socket]
	noUDP, noTCP atomic.Bool
	pause        atomic.Int64 // nanoseconds for which the reader stops at each turn, as on a crowded machine
}

func (r *radio) attach(cfg *lanternpost.Config) {
	rig.Of(cfg).WrapSocket = func(socket udp.Socket) udp.Socket {
		r.socket.Store(&socket)
		return r
	}
	cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if r.noTCP.Load() {
			return nil, errors.New("no signal")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

func (r *radio) move() {
	socket := testkit.Must(udp.Listen(netip.MustParseAddrPort("127.0.0.1:0")))
	_ = (*r.socket.Swap(&socket)).Close()
	_ = socket.SetReadDeadline(time.Now()) // the reader sets its own again
}

func (r *radio) Read(batch []udp.Datagram) (int, error) {
	time.Sleep(time.Duration(r.pause.Load()))
	for {
		socket := r.socket.Load()
		n, err := (*socket).Read(batch)
		if socket == r.socket.Load() && (err != nil || !r.noUDP.Load()) {
			return n, err
		}
	}
}

func (r *radio) Write(batch []udp.Datagram) {
	if !r.noUDP.Load() {
		(*r.socket.Load()).Write(batch)
	}
}

func (r *radio) Polling() bool { return false }

func (r *radio) SetReadDeadline(t time.Time) error {
	_ = (*r.socket.Load()).SetReadDeadline(t) // it fails only during a move
	return nil
}
func (r *radio) LocalAddr() netip.AddrPort { return (*r.socket.Load()).LocalAddr() }
func (r *radio) Close() error              { return (*r.socket.Load()).Close() }

func TestAddressChange(t *testing.T) {
	t.Parallel()
	var r radio
	c := newClient(t, r.attach)
	conn := dialEcho(t, c)
	r.noTCP.Store(true) // so that the link itself must follow
	r.move()
	testkit.CheckEcho(t, conn, 100_000)
	r.move()
	c.NetworkChanged()
	testkit.CheckEcho(t, conn, 100_000)
}

func TestBlockedUDP(t *testing.T) {
	t.Parallel()
	var r radio
	r.noUDP.Store(true)
	c := newClient(t, r.attach)
	conn := dialEcho(t, c)
	testkit.CheckEcho(t, conn, 1<<20)
	if !c.Status().Tunnelled {
		t.Errorf("status: %+v", c.Status())
	}
	r.noUDP.Store(false)
	testkit.Eventually(t, "the return to UDP", func() bool {
		testkit.CheckEcho(t, conn, 100)
		return !c.Status().Tunnelled
	})
	r.noUDP.Store(true)
	testkit.CheckEcho(t, conn, 100_000)
}

func hastyNetwork(t *testing.T) *lanterntest.Network {
	return lanterntest.NewWith(t, lanterntest.Options{Epoch: 2 * time.Second})
}

func TestSleepAcrossEpochs(t *testing.T) {
	t.Parallel()
	for name, told := range map[string]bool{"told": true, "not told": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var r radio
			network := hastyNetwork(t)
			c, awake := newClientOf(t, network, r.attach), network.NewClient(t)
			stream := testkit.Must(c.OpenStream(network.InboxAddress))
			defer stream.Close()
			send := func() {
				testkit.Must(stream.Send(t.Context(), []byte("hello")))
				if err := stream.Flush(testkit.Context(t)); err != nil {
					t.Fatal(err)
				}
			}
			send()
			if told {
				c.Sleep()
			}
			r.noUDP.Store(true)
			r.noTCP.Store(true)
			before := c.Status().Epoch
			testkit.Eventually(t, "four epochs", func() bool { return awake.Status().Epoch >= before+4 })
			r.move()
			r.noUDP.Store(false)
			r.noTCP.Store(false)
			if told {
				c.Wake()
			}
			send()
			dialEcho(t, c)
			if status := c.Status(); status.Epoch < before+3 || status.State != lanternpost.Ready {
				t.Errorf("slept in epoch %d, and woke to %+v", before, status)
			}
		})
	}
}

func TestSleepStopsFetching(t *testing.T) {
	t.Parallel()
	network := hastyNetwork(t)
	c, awake := network.NewClient(t), network.NewClient(t)
	dialEcho(t, c)
	c.Sleep()
	before := c.Status().Epoch
	testkit.Eventually(t, "three epochs", func() bool { return awake.Status().Epoch >= before+3 })
	if status := c.Status(); status.State != lanternpost.Asleep || status.Epoch > before+1 {
		t.Errorf("slept in epoch %d, and now: %+v", before, status)
	}
	dialEcho(t, c) // with no call of Wake
}

func TestClockWrongByADay(t *testing.T) {
	t.Parallel()
	network := hastyNetwork(t)
	for _, wrong := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		var skew atomic.Int64
		skew.Store(int64(wrong))
		c := newClientOf(t, network, func(cfg *lanternpost.Config) {
			rig.Of(cfg).Clock = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
		})
		dialEcho(t, c)
		if status := c.Status(); status.ClockError != wrong {
			t.Errorf("%v: %+v", wrong, status)
		}
		skew.Store(0) // the user puts it right
		before := c.Status().Epoch
		testkit.Eventually(t, "later epochs", func() bool {
			dialEcho(t, c).Close()
			return c.Status().Epoch >= before+2 && c.Status().ClockError == 0
		})
	}
}

func TestNeverConnectsDirectly(t *testing.T) {
	t.Parallel()
	address := testkit.Serve(t, func(*net.TCPConn) { t.Error("the destination got a connection") })
	var r radio
	r.noUDP.Store(true)
	c := newClient(t, func(cfg *lanternpost.Config) {
		r.attach(cfg)
		cfg.Entries = nil // so that it gets a consensus
		dial := cfg.Dial
		cfg.Dial = func(ctx context.Context, network, to string) (net.Conn, error) {
			if to == address {
				t.Error("dialled the destination")
			}
			if to != cfg.Authorities[0].Address {
				return nil, errors.New("blocked")
			}
			return dial(ctx, network, to)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	if _, err := c.DialContext(ctx, "tcp", address); err == nil || c.Status().State == lanternpost.Ready {
		t.Errorf("with every relay blocked: %v, %+v", err, c.Status())
	}
}

func TestKeepsItsEntryThroughAnOutage(t *testing.T) {
	t.Parallel()
	var r radio
	var newest path.Path
	c := newClient(t, func(cfg *lanternpost.Config) { r.attach(cfg); recordPaths(&newest)(cfg) })
	dialEcho(t, c)
	entry := newest.Entry.ID

	r.noUDP.Store(true)
	r.noTCP.Store(true)
	for range 7 { // the app keeps trying
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if _, err := c.DialContext(ctx, "tcp", "127.0.0.1:1"); err == nil {
			t.Fatal("dialled with no signal")
		}
		<-ctx.Done()
		cancel()
	}
	r.noUDP.Store(false)
	r.noTCP.Store(false)
	if dialEcho(t, c); newest.Entry.ID != entry {
		t.Error("the outage changed the entry")
	}
}
