package link

import (
	"net/netip"
	"slices"
	"sort"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

var (
	serverKey  = crypt.NewPair(crypt.Secret{1: 1})
	testPolicy = Policy{Patience: 20 * time.Second}
	stranger   = netip.MustParseAddrPort("10.9.9.9:9")
)

// node is an Endpoint that records what its Handler is told.
type node struct {
	*Endpoint
	socket   *memnet.Socket
	link     *Link // the latest
	accepted int
	closed   []reason.Code
	arrivals map[uint32][]clock.Time // by circuit, which numbers the test's cells
}

func newNode(socket *memnet.Socket, key *crypt.Pair, bandwidth int64) *node {
	n := &node{socket: socket, arrivals: map[uint32][]clock.Time{}}
	n.Endpoint = NewEndpoint(Config{Socket: socket, Handler: n, Key: key, Bandwidth: bandwidth, Memory: 256 << 20})
	return n
}

func (n *node) Accept(l *Link) bool {
	l.Policy, n.link = testPolicy, l
	n.accepted++
	return true
}

func (n *node) Receive(_ *Link, c *cell.Cell) {
	n.arrivals[c.Circuit] = append(n.arrivals[c.Circuit], n.Now())
	n.Cells.Free(c)
}

func (n *node) Closed(_ *Link, why reason.Code) { n.closed = append(n.closed, why) }
func (n *node) Silent(*Link)                    {}
func (n *node) Sweep(clock.Time)                {}

func (n *node) do(work func()) {
	n.Lock()
	defer n.Unlock()
	work()
}

// send queues count cells with numbers from first on, as bulk if there is a queue.
func (n *node) send(q *Queue, first, count, size int) {
	n.do(func() {
		for i := range count {
			c := n.Cells.New(cell.Data, uint32(first+i)).Append(make([]byte, size)...)
			if q == nil {
				n.link.Send(c)
			} else {
				n.link.SendBulk(q, c)
			}
		}
	})
}

// rig is a client and a server on a wire, in simulated time.
type rig struct {
	t              *testing.T
	wire           memnet.Network
	client, server *node
	nodes          []*node
	circuits       uint32 // the last number that flood or burst gave out

	mu     sync.Mutex
	sent   []memnet.Packet
	flying []flying // in the order of arrival
	// fate returns the delay of each copy of a packet that arrives.
	fate func(memnet.Packet) []time.Duration
}

type flying struct {
	memnet.Packet
	at time.Time
}

// deliver keeps the order of packets that arrive at one instant, which their timers would not.
func (r *rig) deliver() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wire.Inject(r.flying[0].Packet)
	r.flying = r.flying[1:]
}

var onTime = []time.Duration{10 * time.Millisecond}

func simulate(t *testing.T, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, fate: func(memnet.Packet) []time.Duration { return onTime }}
		r.wire.Filter(func(p memnet.Packet) bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.sent = append(r.sent, p)
			for _, delay := range r.fate(p) {
				at := time.Now().Add(delay)
				place := sort.Search(len(r.flying), func(i int) bool { return r.flying[i].at.After(at) })
				r.flying = slices.Insert(r.flying, place, flying{p, at})
				time.AfterFunc(delay, r.deliver)
			}
			return false
		})
		r.client, r.server = r.start(r.wire.NewAddr(), nil), r.start(r.wire.NewAddr(), &serverKey)
		test(t, r)
	})
}

func (r *rig) start(addr netip.AddrPort, key *crypt.Pair) *node {
	n := newNode(r.wire.Listen(addr), key, 20e6)
	r.nodes = append(r.nodes, n)
	go func() { _ = n.Run() }()
	r.t.Cleanup(func() { _ = n.Close() })
	return n
}

func (r *rig) setFate(fate func(memnet.Packet) []time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fate = fate
}

func (r *rig) dial() {
	c := r.client
	c.do(func() { c.link = testkit.Must(c.Dial(r.server.socket.LocalAddr(), serverKey.Public, testPolicy)) })
}

func (r *rig) connect() {
	r.dial()
	r.pass(time.Second)
}

// pass lets time go by, and returns with every node at rest.
func (r *rig) pass(d time.Duration) {
	for _, n := range r.nodes {
		n.do(func() {}) // orders what the test has read before what the node writes next
	}
	time.Sleep(d)
	synctest.Wait()
}

func (r *rig) packets(match func(memnet.Packet) bool) (found []memnet.Packet) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.sent {
		if match(p) {
			found = append(found, p)
		}
	}
	return found
}

func (r *rig) first(kind byte) memnet.Packet {
	return r.packets(func(p memnet.Packet) bool { return p.Data[0] == kind })[0]
}

func (r *rig) bytesTo(addr netip.AddrPort) (total int) {
	for _, p := range r.packets(func(p memnet.Packet) bool { return p.To == addr }) {
		total += len(p.Data)
	}
	return total
}

// checkCarries sends cells both ways, and checks that they arrive and leave nothing behind.
func (r *rig) checkCarries(count int) {
	r.t.Helper()
	for _, n := range []*node{r.client, r.server} {
		n.do(func() { clear(n.arrivals) })
	}
	for _, n := range []*node{r.client, r.server} {
		n.send(nil, 0, count/2, 200)
		n.send(new(Queue), count/2, count-count/2, cell.MaxBody)
	}
	r.pass(time.Minute)
	for from, to := range map[*node]*node{r.client: r.server, r.server: r.client} {
		if len(to.arrivals)+int(from.Counters.Dropped) < count || len(to.arrivals) < count-count/100 || from.Cells.InUse() != 0 {
			r.t.Errorf("%d of %d cells arrived, %d were dropped and %d are held; closed: %v",
				len(to.arrivals), count, from.Counters.Dropped, from.Cells.InUse(), from.closed)
		}
	}
}

// checkCountersDiffer fails if one key has sealed two packets under one counter.
func (r *rig) checkCountersDiffer() {
	r.t.Helper()
	type use struct {
		from   netip.AddrPort
		header [clearSize]byte
	}
	used := map[use]bool{}
	for _, p := range r.packets(func(p memnet.Packet) bool { return p.Data[0] == typeSealed }) {
		u := use{p.From, [clearSize]byte(p.Data)}
		if used[u] {
			r.t.Fatalf("%v sent %x twice", u.from, u.header)
		}
		used[u] = true
	}
}
