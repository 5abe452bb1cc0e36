package circuittest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/tunnel"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/memnet"
	"lanternpost/lab/netem"
)

var entryAddr6 = netip.MustParseAddrPort("[2001:db8::1]:443")

// hotspot is a client's network, which treats UDP and TCP apart, and may lack IPv4 or IPv6.
type hotspot struct {
	n                 *Network
	entry             netip.AddrPort
	udp               netem.Duplex
	tcp               *memnet.Network
	inside            netip.AddrPort
	routes            *tunnel.Socket
	began             time.Time
	mu                sync.Mutex
	outside, outside6 netip.AddrPort // where the entry sees the client, by each family
	tcpLines          []netem.Duplex // for each address that the client has had
	host              *memnet.Host
	noIPv4, noIPv6    bool
	dials, datagrams  int
	delay             time.Duration // each way
}

const hotspotDelay = 20 * time.Millisecond

func newLines() netem.Duplex {
	return netem.Duplex{Up: netem.NewLine(10, 0), Down: netem.NewLine(10, 0)}
}

// inHotspot runs test with a session whose entry also serves TLS.
func inHotspot(t *testing.T, proxied bool, test func(*testing.T, *hotspot, *client.Session)) {
	Simulate(t, Standard(50, 1), func(t *testing.T, n *Network) {
		h := &hotspot{n: n, entry: n.Nodes[0].Listed.Addr, udp: newLines(), inside: n.Wire.NewAddr(), began: time.Now(), delay: hotspotDelay}
		n.Directory.Lookup(n.Nodes[0].Listed.ID).Addr6 = entryAddr6
		h.tcp = memnet.New(h, time.Millisecond)
		h.move()
		n.Wire.Filter(h.pass)
		server := &tunnel.Server{Max: 64, DialRelay: func() (net.Conn, error) {
			return bridged{socket: n.Wire.Listen(n.Wire.NewAddr()), to: h.entry}, nil
		}}
		listener := h.tcp.AddHost(0, h.entry.Addr()).ListenTCP(h.entry.Port())
		go func() { _ = server.Serve(t.Context(), listener) }()

		h.routes = tunnel.Wrap(n.Wire.Listen(h.inside), tunnel.Config{Dial: h.dial, Proxied: func(string) bool { return proxied }, Changed: func() {}})
		c := client.New(client.Config{Socket: h.routes, Routes: h.routes, Directory: n.Directory})
		t.Cleanup(c.Close)
		test(t, h, n.Session(c))
	})
}

func (h *hotspot) change(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
}

// move gives the client new addresses. Nothing more passes at the old ones.
func (h *hotspot) move() {
	outside, outside6 := h.n.Wire.NewAddr(), h.n.Wire.NewAddr()
	var index int
	h.change(func() {
		for _, old := range h.tcpLines {
			old.Up.SetCut(true)
			old.Down.SetCut(true)
		}
		h.tcpLines = append(h.tcpLines, newLines())
		index = len(h.tcpLines)
	})
	host := h.tcp.AddHost(index, outside.Addr())
	h.change(func() { h.outside, h.outside6, h.host = outside, outside6, host })
}

// AppendRoute implements memnet.Router, for TCP. The entry is host 0.
func (h *hotspot) AppendRoute(route []netem.Hop, from, to int) []netem.Hop {
	h.mu.Lock()
	defer h.mu.Unlock()
	if from == 0 {
		return append(route, netem.Hop{Line: h.tcpLines[to-1].Down, Delay: h.delay})
	}
	return append(route, netem.Hop{Line: h.tcpLines[from-1].Up, Delay: h.delay})
}

func (h *hotspot) dial(ctx context.Context, _, address string) (net.Conn, error) {
	var host *memnet.Host
	h.change(func() {
		h.dials++
		if address == h.entry.String() && !h.noIPv4 || address == entryAddr6.String() && !h.noIPv6 {
			host = h.host
		}
	})
	if host == nil {
		return nil, errors.New("no route")
	}
	return host.Dial(ctx, h.entry.String())
}

// pass takes the client's datagrams over its lines, and translates their addresses.
func (h *hotspot) pass(p memnet.Packet) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	line, six := h.udp.Down, p.To == entryAddr6 || p.To == h.outside6
	switch {
	case p.From == h.inside && six:
		line, p.From, p.To = h.udp.Up, h.outside6, h.entry
	case p.From == h.inside:
		line, p.From = h.udp.Up, h.outside
	case six:
		p.From, p.To = entryAddr6, h.inside
	case p.To == h.outside:
		p.To = h.inside
	default:
		return true
	}
	h.datagrams++
	if six && h.noIPv6 || !six && h.noIPv4 {
		return false
	}
	now := time.Since(h.began)
	if leaves, ok := line.Admit(now, len(p.Data)+28); ok {
		p.Data = bytes.Clone(p.Data)
		time.AfterFunc(leaves-now+h.delay, func() { h.n.Wire.Inject(p) })
	}
	return false
}

// bridged is a tunnel's socket at the entry.
type bridged struct {
	net.Conn
	socket udp.Socket
	to     netip.AddrPort
}

func (b bridged) Close() error                      { return b.socket.Close() }
func (b bridged) SetReadDeadline(t time.Time) error { return b.socket.SetReadDeadline(t) }

func (b bridged) Read(p []byte) (int, error) {
	batch := []udp.Datagram{{Data: p}}
	_, err := b.socket.Read(batch)
	return len(batch[0].Data), err
}

func (b bridged) Write(p []byte) (int, error) {
	b.socket.Write([]udp.Datagram{{Addr: b.to, Data: p}})
	return len(p), nil
}

// transfer is endless traffic of one kind, which records its progress.
type transfer struct {
	mu      sync.Mutex
	bytes   int
	at      time.Time
	longest time.Duration
}

func (x *transfer) Write(p []byte) (int, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.bytes, x.longest, x.at = x.bytes+len(p), max(x.longest, time.Since(x.at)), time.Now()
	return len(p), nil
}

// watch returns the rate over a while in Mbit/s, and the longest pause.
func (x *transfer) watch(d time.Duration) (mbit float64, pause time.Duration) {
	x.mu.Lock()
	x.bytes, x.longest, x.at = 0, 0, time.Now()
	x.mu.Unlock()
	time.Sleep(d)
	_, _ = x.Write(nil)
	x.mu.Lock()
	defer x.mu.Unlock()
	return float64(x.bytes) * 8 / 1e6 / d.Seconds(), x.longest
}

func fill(w io.Writer) {
	for block := make([]byte, 16<<10); ; {
		if _, err := w.Write(block); err != nil {
			return
		}
	}
}

func (h *hotspot) start(t *testing.T, s *client.Session, kind string) *transfer {
	x := &transfer{at: time.Now()}
	serve, use := echoStream, func(conn net.Conn) {
		for message := make([]byte, 1000); ; time.Sleep(200 * time.Millisecond) {
			_, _ = conn.Write(message)
			if _, err := io.CopyN(x, conn, int64(len(message))); err != nil {
				return
			}
		}
	}
	send, receive := func(conn net.Conn) { fill(conn) }, func(conn net.Conn) { _, _ = io.Copy(x, conn) }
	switch kind {
	case "upload":
		serve, use = receive, send
	case "download":
		serve, use = send, receive
	}
	conn := testkit.Must(s.Dial(t.Context(), h.n.Host(serve)))
	t.Cleanup(conn.Abort)
	go use(conn)
	return x
}

func TestUDPThatHalfWorksGivesWayToTLS(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*netem.Conditions){
		"blocked":   func(c *netem.Conditions) { c.Cut = true },
		"lossy":     func(c *netem.Conditions) { c.LossPercent = 45 },
		"tiny":      func(c *netem.Conditions) { c.MTU = 500 },
		"policed":   func(c *netem.Conditions) { c.Mbit, c.Policer = 0.5, 16<<10 },
		"throttled": func(c *netem.Conditions) { c.Mbit = 0.5 },
	} {
		for _, kind := range []string{"upload", "download", "chat up", "chat down"} {
			chat := kind != "upload" && kind != "download"
			if chat && (name == "policed" || name == "throttled") {
				continue // it fits
			}
			t.Run(name+" "+kind, func(t *testing.T) {
				t.Parallel()
				runs, late := 1, 0
				if chat && name == "lossy" { // Its few packets may be lucky for 10 s, about once in 40 runs.
					runs = 5
				}
				for range runs {
					if !givesWayToTLS(t, kind, fault) {
						late++
					}
				}
				if 2*late > runs {
					t.Errorf("%d of %d runs were not on TLS at their old rate after 10 s", late, runs)
				}
			})
		}
	}
}

func givesWayToTLS(t *testing.T, kind string, fault func(*netem.Conditions)) (gaveWay bool) {
	inHotspot(t, false, func(t *testing.T, h *hotspot, s *client.Session) {
		x, line := h.start(t, s, kind), h.udp.Up
		if kind == "download" || kind == "chat down" {
			line = h.udp.Down
		}
		before, _ := x.watch(2 * time.Second)
		line.Change(fault)
		_, pause := x.watch(8 * time.Second)
		after, _ := x.watch(2 * time.Second)
		t.Logf("%.2f Mbit/s, a pause of %v, then %.2f", before, pause, after)
		if gaveWay = h.routes.Tunnelled() && after >= before*0.7; pause > 5*time.Second {
			t.Error("the pause is too long")
		}
	})
	return gaveWay
}

func TestUDPThatIsThrottledMildlyGivesWayToTLS(t *testing.T) {
	t.Parallel()
	inHotspot(t, false, func(t *testing.T, h *hotspot, s *client.Session) {
		h.udp.Down.Change(func(c *netem.Conditions) { c.Mbit = 6 })
		x := h.start(t, s, "download")
		x.watch(20 * time.Second)
		if rate, _ := x.watch(5 * time.Second); rate < 7 {
			t.Errorf("%.2f Mbit/s, where TLS has 10", rate)
		}
	})
}

func TestADownloadOutlivesABlockOfOutgoingUDP(t *testing.T) {
	t.Parallel()
	inHotspot(t, false, func(t *testing.T, h *hotspot, s *client.Session) {
		x := h.start(t, s, "download")
		x.watch(time.Second)
		h.udp.Up.SetCut(true)
		if _, pause := x.watch(6 * time.Second); pause > 2*time.Second {
			t.Errorf("paused for %v", pause)
		}
	})
}

func TestTryingTLSCostsLittleWhereTheWholePathIsBad(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]func(*netem.Conditions){
		"slow":  func(c *netem.Conditions) { c.Mbit = 1 },
		"lossy": func(c *netem.Conditions) { c.Mbit, c.LossPercent = 2, 10 },
	} {
		rate := map[bool]float64{}
		runs := map[string]int{"slow": 1, "lossy": 12}[name] // at this loss, one run carries from 0.45 to 1.5 Mbit/s, with TLS or without
		for _, noTCP := range slices.Repeat([]bool{false, true}, runs) {
			inHotspot(t, false, func(t *testing.T, h *hotspot, s *client.Session) {
				for _, line := range []*netem.Line{h.udp.Up, h.udp.Down, h.tcpLines[0].Up, h.tcpLines[0].Down} {
					line.Change(path)
				}
				h.tcpLines[0].Up.SetCut(noTCP)
				mbit, _ := h.start(t, s, "upload").watch(time.Minute)
				rate[noTCP] += mbit / float64(runs)
			})
		}
		t.Logf("%s: %.2f Mbit/s, and %.2f with UDP alone", name, rate[false], rate[true])
		if rate[false] < 0.75*rate[true] {
			t.Fail()
		}
	}
}

func TestTryingTLSNeverStallsUDPThatFillsItsLine(t *testing.T) {
	t.Parallel()
	for name, tcp := range map[string]func(*hotspot){
		"one line": func(h *hotspot) { h.tcpLines[0] = h.udp },
		"crawling TCP": func(h *hotspot) {
			h.tcpLines[0] = netem.Duplex{Up: netem.NewLine(0.05, 0), Down: netem.NewLine(0.05, 0)}
		},
	} {
		for _, kind := range []string{"upload", "download"} {
			for _, mbit := range []float64{1, 3, 6} {
				inHotspot(t, false, func(t *testing.T, h *hotspot, s *client.Session) {
					h.change(func() {
						h.udp = netem.Duplex{Up: netem.NewLine(mbit, 0), Down: netem.NewLine(mbit, 0)}
						tcp(h)
					})
					x, worst, moved := h.start(t, s, kind), mbit, false
					x.watch(2 * time.Second)
					for range 45 {
						rate, _ := x.watch(time.Second)
						worst, moved = min(worst, rate), moved || h.routes.Tunnelled()
					}
					h.change(func() {
						if t.Logf("%s, %s at %v Mbit/s: the worst second had %.2f; %d dials; moved: %v", name, kind, mbit, worst, h.dials, moved); worst < mbit/4 || h.dials == 0 || moved {
							t.Fail()
						}
					})
				})
			}
		}
	}
}

func TestASoundPathOpensNoTunnel(t *testing.T) {
	t.Parallel()
	inHotspot(t, false, func(t *testing.T, h *hotspot, s *client.Session) {
		h.udp.Up.SetLoss(1)
		h.udp.Down.SetLoss(1)
		h.start(t, s, "chat").watch(time.Minute)
		h.start(t, s, "download").watch(5 * time.Second)
		h.change(func() {
			if h.dials > 0 {
				t.Errorf("%d dials", h.dials)
			}
		})
	})
}

func TestUDPIsTriedAgainWithoutHoldingChatUp(t *testing.T) {
	t.Parallel()
	inHotspot(t, false, func(t *testing.T, h *hotspot, s *client.Session) {
		h.udp.Down.SetCut(true)
		x := h.start(t, s, "chat")
		x.watch(2 * time.Second)
		if _, pause := x.watch(3 * time.Minute); pause > 400*time.Millisecond || !h.routes.Tunnelled() {
			t.Errorf("while UDP was blocked, chat paused for %v", pause)
		}
		h.udp.Down.SetCut(false)
		if _, pause := x.watch(65 * time.Second); pause > 400*time.Millisecond || h.routes.Tunnelled() {
			t.Errorf("once UDP worked, chat paused for %v, and tunnelled is %v", pause, h.routes.Tunnelled())
		}
	})
}

func TestAConnectionOutlivesEveryChangeOfNetwork(t *testing.T) {
	t.Parallel()
	inHotspot(t, false, func(t *testing.T, h *hotspot, s *client.Session) {
		x := h.start(t, s, "chat")
		type network struct{ noIPv4, noIPv6, noUDP bool }
		networks := []network{{noIPv4: true}, {}, {noUDP: true}, {noIPv6: true}, {noIPv4: true, noUDP: true}}
		for _, from := range networks {
			for _, to := range networks {
				for _, next := range []network{from, to} {
					h.change(func() { h.noIPv4, h.noIPv6 = next.noIPv4, next.noIPv6 })
					h.udp.Up.SetCut(next.noUDP)
					h.move()
					if _, pause := x.watch(5 * time.Second); pause > 2500*time.Millisecond {
						t.Fatalf("from %+v to %+v, at %+v, chat paused for %v", from, to, next, pause)
					}
				}
			}
		}
	})
}

func TestNoUDPGoesAroundAProxy(t *testing.T) {
	t.Parallel()
	inHotspot(t, true, func(t *testing.T, h *hotspot, s *client.Session) {
		x := h.start(t, s, "chat")
		_, first := x.watch(2 * time.Minute)
		h.move()
		h.routes.Reset()
		_, second := x.watch(time.Minute)
		h.move()
		_, third := x.watch(time.Minute)
		h.change(func() {
			if h.datagrams > 0 || max(first, second) > time.Second || third > 2500*time.Millisecond {
				t.Errorf("%d datagrams, and pauses of %v, %v and %v", h.datagrams, first, second, third)
			}
		})
	})
}
