package authority

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/authority/survey"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
	"lanternpost/internal/testkit"
)

const (
	testEpoch  = time.Second
	testRelays = 12
)

// testNetwork is real authorities on loopback, with relays that exist only as descriptors.
type testNetwork struct {
	t        *testing.T
	charter  Charter
	members  []*testMember
	relays   []*testRelay
	byID     map[keys.ID]*testRelay
	tracker  *directory.Tracker
	followed atomic.Pointer[directory.Tracker] // the same, for other goroutines
	// detours maps "from to" (addresses) to where that member's connections go instead.
	detours sync.Map

	mu   sync.Mutex
	seen map[uint64]*consensus.Document
}

type testMember struct {
	seat    Seat
	running atomic.Pointer[authority]
	stop    func()
	notes   []string      // outside its folder; none, as after the loss of its whole machine
	prober  Prober        // nil for the network's
	booted  time.Time     // zero for a machine that has always run
	skew    atomic.Int64  // of its clock
	frozen  watched[bool] // while true, nothing that it sends or is sent moves
}

type testRelay struct {
	identity   *keys.Identity
	descriptor directory.Descriptor
	capacity   atomic.Int64 // 0 is down
	ports      map[Port]error
	refuses    atomic.Bool // fails every circuit
}

// measuredAs reports whether a line has the relay's capacity, but for the rounding of its pairs.
func (r *testRelay) measuredAs(line *consensus.Relay) bool {
	return math.Abs(1000*float64(line.CapacityKbit)/float64(r.capacity.Load())-1) < 0.001
}

func newSeat(t *testing.T) Seat {
	return Seat{Dir: t.TempDir(), Identity: keys.Generate(), Address: testkit.ServerAddress(), PeerAddress: testkit.ServerAddress()}
}

// newNetwork founds a network, and starts nothing.
func newNetwork(t *testing.T, authorities int) *testNetwork {
	t.Parallel()
	n := &testNetwork{t: t, byID: map[keys.ID]*testRelay{}, seen: map[uint64]*consensus.Document{}}
	var seats []Seat
	for range authorities {
		seats = append(seats, newSeat(t))
		n.members = append(n.members, &testMember{seat: seats[len(seats)-1]})
	}
	n.charter = testkit.Must(Found(seats,
		Rules{Epoch: config.Duration(testEpoch), Destinations: []string{"inbox.example:443"}, PrivateNetwork: true, TestNetwork: true, SharedSubnets: true},
		Probing{FoundingRelays: testRelays, ProbeLength: config.Duration(100 * time.Millisecond), ProbeInterval: config.Duration(testEpoch)}))
	for i := range testRelays + 1 { // the last one is not a founder
		r := &testRelay{identity: keys.Generate()}
		r.capacity.Store(int64(i+5) * 2e6)
		r.descriptor = directory.Descriptor{
			ID: r.identity.ID(), Addr: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1+i)),
			Bandwidth: r.capacity.Load(), WillEnter: i%3 == 0, WillExit: i%3 == 1,
		}
		n.add(r)
	}
	return n
}

func (n *testNetwork) add(r *testRelay) {
	n.relays, n.byID[r.identity.ID()] = append(n.relays, r), r
}

// startNetwork returns once a tracker has the first consensus.
func startNetwork(t *testing.T, authorities int) *testNetwork {
	n := newNetwork(t, authorities)
	n.start(n.members...)
	n.found()
	return n
}

func (n *testNetwork) found() {
	n.publishFounders()
	n.tracker = n.follow()
	n.advance(1)
}

func (n *testNetwork) publishFounders() {
	var publishing sync.WaitGroup
	for _, r := range n.relays[:testRelays] {
		publishing.Go(func() { n.publish(r) })
	}
	publishing.Wait()
}

func (n *testNetwork) publish(r *testRelay) {
	if err := directory.Publish(testkit.Context(n.t), n.charter.Authorities(), r.identity, r.descriptor, nil); err != nil {
		n.t.Error(err)
	}
}

func (n *testNetwork) follow() *directory.Tracker {
	tracker := testkit.Must(directory.NewTracker(directory.TrackerConfig{Authorities: n.charter.Authorities()}))
	n.background(tracker.Run)
	n.followed.Store(tracker)
	return tracker
}

func (n *testNetwork) background(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(ctx); err != nil {
			n.t.Error(err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	n.t.Cleanup(stop)
	return stop
}

func (n *testNetwork) start(members ...*testMember) {
	for _, m := range members {
		cfg, opened := testkit.Must(Load(filepath.Join(m.seat.Dir, ConfigFile))), make(chan struct{})
		hooks := Hooks{
			Logger: slog.New(slog.NewTextHandler(n.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("at", m.seat.Address),
			Prober: cmp.Or(m.prober, Prober(n)), Dial: func(ctx context.Context, _, address string) (net.Conn, error) { return n.dial(ctx, m, address) },
			NotePaths:    func(keys.ID) []string { return m.notes },
			WrapListener: func(l net.Listener) net.Listener { return frozenListener{l, m} },
			clock:        func() time.Time { return time.Now().Add(time.Duration(m.skew.Load())) },
			booted:       func() time.Time { return m.booted },
			opened: func(a *authority) {
				m.running.Store(a)
				close(opened)
			},
		}
		m.stop = n.background(func(ctx context.Context) error { return Run(ctx, cfg, hooks) })
		select {
		case <-opened:
		case <-time.After(testkit.Patience):
			n.t.Fatal("an authority did not start")
		}
	}
}

func (m *testMember) operator() Operator { return Operator{m.running.Load()} }

func (m *testMember) stateDir() string { return filepath.Join(m.seat.Dir, "state") }

func (m *testMember) epoch() uint64 {
	if doc := m.running.Load().agreed.value().Latest(); doc != nil {
		return doc.Epoch
	}
	return 0
}

func (n *testNetwork) dial(ctx context.Context, from *testMember, address string) (net.Conn, error) {
	target := address
	if detour, ok := n.detours.Load(from.seat.Address + " " + address); ok {
		target = detour.(string)
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return nil, err
	}
	conn = freezable(conn, from)
	for _, to := range n.members {
		if to.seat.PeerAddress == address {
			conn = freezable(conn, to)
		}
	}
	return conn, nil
}

type frozenListener struct {
	net.Listener
	owner *testMember
}

func (l frozenListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return freezable(conn, l.owner), nil
}

// frozenConn holds its bytes back while its owner is frozen, as TCP does across a cut or a pause.
type frozenConn struct {
	net.Conn
	owner  *testMember
	closed context.Context
	close  func()
}

func freezable(conn net.Conn, owner *testMember) net.Conn {
	closed, cancel := context.WithCancel(context.Background())
	return &frozenConn{conn, owner, closed, cancel}
}

func (c *frozenConn) thaw() {
	for frozen, changed := c.owner.frozen.watch(); frozen && pause(c.closed, time.Hour, changed); {
		frozen, changed = c.owner.frozen.watch()
	}
}

func (c *frozenConn) Read(p []byte) (int, error) {
	defer c.thaw()
	return c.Conn.Read(p)
}

func (c *frozenConn) Write(p []byte) (int, error) {
	c.thaw()
	return c.Conn.Write(p)
}

func (c *frozenConn) Close() error {
	defer c.close()
	return c.Conn.Close()
}

// advance waits for the tracker to see more epochs.
func (n *testNetwork) advance(epochs uint64) *consensus.Document {
	n.t.Helper()
	if doc := n.tracker.Current(); doc != nil {
		epochs += doc.Epoch
	}
	return n.until(fmt.Sprint("epoch ", epochs), func(doc *consensus.Document) bool { return doc.Epoch >= epochs })
}

func (n *testNetwork) until(what string, done func(*consensus.Document) bool) (doc *consensus.Document) {
	n.t.Helper()
	testkit.Eventually(n.t, what, func() bool {
		doc = n.tracker.Current()
		return doc != nil && done(doc)
	})
	n.audit()
	return doc
}

// audit checks every document on every authority's disk: one for each epoch, in one chain.
func (n *testNetwork) audit() {
	n.t.Helper()
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, m := range n.members {
		paths, _ := filepath.Glob(filepath.Join(m.stateDir(), "epochs", "[0-9]*"))
		for _, path := range paths {
			doc := testkit.Must(directory.DecodeSigned(testkit.Must(os.ReadFile(path)))).Document
			if other := n.seen[doc.Epoch]; other != nil && other.Hash() != doc.Hash() {
				n.t.Fatalf("two documents for epoch %d", doc.Epoch)
			}
			n.seen[doc.Epoch] = doc
		}
	}
	for epoch, doc := range n.seen {
		if parent := n.seen[epoch-1]; parent != nil {
			if err := consensus.CheckSuccessor(parent, doc); err != nil {
				n.t.Fatal(err)
			}
		}
	}
}

// needed shows that m takes full part, by stopping another so that no quorum is without it.
func (n *testNetwork) needed(m, other *testMember) {
	n.t.Helper()
	testkit.Eventually(n.t, "the authority to catch up", func() bool { return m.epoch() >= n.tracker.Current().Epoch })
	other.stop()
	if doc := n.advance(3); len(doc.Relays) < testRelays {
		n.t.Fatalf("%d relays are left", len(doc.Relays))
	}
}

func get(t *testing.T, address, path string) ([]byte, error) {
	return fetch.Get(testkit.Context(t), fetch.NewClient(nil), address, path, 1<<24)
}

// Reach has every relay hold what the network's tracker does.
func (n *testNetwork) Reach(_ context.Context, id keys.ID, _ netip.AddrPort) ([]byte, error) {
	if r := n.byID[id]; r == nil || r.capacity.Load() == 0 {
		return nil, errors.New("down")
	}
	if tracker := n.followed.Load(); tracker != nil {
		return tracker.NewestHeader(), nil
	}
	return nil, nil
}

func (n *testNetwork) TryPort(_ context.Context, id keys.ID, port Port) error {
	return n.byID[id].ports[port]
}

func (n *testNetwork) Drill(ctx context.Context, d *survey.Drill, start time.Time, length time.Duration, _ *consensus.Document) []survey.Count {
	pause(ctx, time.Until(start)+length, nil)
	return n.play(d)
}

// play returns the counts of relays whose links slow all their pairs alike. One that is down does not answer.
func (n *testNetwork) play(d *survey.Drill) []survey.Count {
	pace := func(call survey.Call) float64 {
		return min(1, float64(weights.Kbit(n.byID[call.Relay.ID].capacity.Load()))/float64(max(1, call.SizeKbit)))
	}
	counts := make([]survey.Count, len(d.Calls))
	for i, call := range d.Calls {
		if pace(call) > 0 {
			counts[i].Kbit = make([]uint32, len(call.Pairs))
			for k, p := range call.Pairs {
				counts[i].Kbit[k] = uint32(float64(p.Kbit)*min(pace(call), pace(d.Calls[p.Peer])) + 0.5)
			}
		}
	}
	return counts
}

func (n *testNetwork) TryCircuit(_ context.Context, probe survey.ServiceProbe, _ string) (established, legUp bool, err error) {
	serves := func(r consensus.Relay) bool { return !n.byID[r.ID].refuses.Load() }
	return serves(probe.Path.Entry) && serves(probe.Path.Exit), !n.byID[probe.Target].refuses.Load(), nil
}
