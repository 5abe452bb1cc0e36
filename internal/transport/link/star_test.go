package link

import (
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

const ms = time.Millisecond

var (
	relayPolicy = Policy{Patience: time.Minute, Capacity: 20e6}
	userPolicy  = Policy{Patience: time.Minute, Whole: true}
)

func within(t *testing.T, what string, got, least, most float64) {
	t.Helper()
	if !(got >= least && got <= most) {
		t.Errorf("%s is %.3g, want %v to %v", what, got, least, most)
	}
}

// way is one direction of a link.
type way struct {
	*Link
	from, to *node
}

// spoke is a link between the rig's server and another node.
type spoke struct{ out, in way }

// star links more nodes to the server, by paths that are known to be wide.
func (r *rig) star(count int, policy Policy) (spokes []spoke) {
	for range count {
		n := r.start(r.wire.NewAddr(), new(crypt.NewPair(crypt.NewSecret())))
		n.do(func() { n.link = testkit.Must(n.Dial(r.server.socket.LocalAddr(), serverKey.Public, policy)) })
		r.pass(300 * ms)
		n.do(func() { n.link.largeArrived(1) })
		r.server.do(func() { r.server.link.Policy = policy; r.server.link.largeArrived(1) })
		spokes = append(spokes, spoke{way{r.server.link, r.server, n}, way{n.link, n, r.server}})
	}
	r.pass(time.Second)
	return spokes
}

func (n *node) setMbit(mbit float64) { n.do(func() { n.SetBandwidth(int64(mbit * 1e6)) }) }

// feed is a circuit that always has cells waiting, until it is stopped.
type feed struct {
	way
	Queue
	id      uint32
	class   Class
	claims  cell.Precedence
	stopped bool
}

func (f *feed) Refill() {
	for range 4 - f.Len() {
		switch {
		case f.stopped:
		case f.class == Chat:
			f.SendChat(&f.Queue, f.from.full(f.id))
		default:
			c := f.from.full(f.id)
			c.Bulk, c.Precedence = true, f.claims
			f.SendBulk(&f.Queue, c)
		}
	}
}

func (n *node) full(circuit uint32) *cell.Cell {
	return n.Cells.New(cell.Data, circuit).Append(make([]byte, cell.MaxBody)...)
}

type feeds []*feed

func (r *rig) flood(w way, class Class, circuits int) feeds { return r.floodAt(w, class, circuits, 0) }

func (r *rig) floodAt(w way, class Class, circuits int, claims cell.Precedence) (all feeds) {
	for range circuits {
		r.circuits++
		f := &feed{way: w, id: r.circuits, class: class, claims: claims}
		f.Source, all = f, append(all, f)
		w.from.do(f.Refill)
	}
	return all
}

func (all feeds) stop() {
	for _, f := range all {
		f.from.do(func() { f.stopped = true })
	}
}

// mbit returns the rate at which the feeds' cells have arrived over the last while.
func (all feeds) mbit(over time.Duration) float64 {
	cells := 0
	for _, f := range all {
		f.to.do(func() {
			for _, at := range f.to.arrivals[f.id] {
				if at > f.to.Now()-over {
					cells++
				}
			}
		})
	}
	return float64(cells) * FullPacket * 8 / 1e6 / over.Seconds()
}

// burst sends cells at once on a new circuit, and returns how many have arrived after a while.
func (r *rig) burst(w way, class Class, cells int, wait time.Duration) (arrived float64) {
	r.circuits++
	q := new(Queue)
	w.from.do(func() {
		for range cells {
			if class == Chat {
				w.SendChat(q, w.from.full(r.circuits))
			} else {
				w.SendBulk(q, w.from.full(r.circuits))
			}
		}
	})
	r.pass(wait)
	w.to.do(func() { arrived = float64(len(w.to.arrivals[r.circuits])) })
	return arrived
}

// bottleneck is a line that no node is told of. The rig's mutex guards it.
type bottleneck struct {
	mbit   float64
	buffer time.Duration
	// A policer passes at once what a buffer would have held.
	policer bool
	freeAt  time.Time
	// These count from the last measure.
	packets, dropped float64
	queued           time.Duration
}

func (l *bottleneck) carry(p memnet.Packet) []time.Duration {
	queue := max(time.Until(l.freeAt), 0)
	if l.packets++; queue > l.buffer {
		l.dropped++
		return nil
	}
	l.freeAt, l.queued = time.Now().Add(queue+time.Duration(float64(len(p.Data)+28)*8e3/l.mbit)), l.queued+queue
	if l.policer {
		return onTime
	}
	return []time.Duration{onTime[0] + queue}
}

// from applies a fate to what a node sends, and to likewise to what it is sent.
func (r *rig) from(n *node, fate func(memnet.Packet) []time.Duration) {
	r.where(func(p memnet.Packet) bool { return p.From == n.socket.LocalAddr() }, fate)
}

func (r *rig) to(n *node, fate func(memnet.Packet) []time.Duration) {
	r.where(func(p memnet.Packet) bool { return p.To == n.socket.LocalAddr() }, fate)
}

func (r *rig) where(match func(memnet.Packet) bool, fate func(memnet.Packet) []time.Duration) {
	r.setFate(func(p memnet.Packet) []time.Duration {
		if match(p) {
			return fate(p)
		}
		return onTime
	})
}

func lose(memnet.Packet) []time.Duration { return nil }

func delay(by time.Duration) func(memnet.Packet) []time.Duration {
	return func(memnet.Packet) []time.Duration { return []time.Duration{by} }
}

// measure lets time pass, and returns the line's mean queue in ms and the share that it dropped.
func (r *rig) measure(l *bottleneck, length time.Duration) (queue, dropped float64) {
	r.mu.Lock()
	l.packets, l.dropped, l.queued = 0, 0, 0
	r.mu.Unlock()
	r.pass(length)
	r.mu.Lock()
	defer r.mu.Unlock()
	return l.queued.Seconds() * 1000 / (l.packets - l.dropped), l.dropped / l.packets
}

// sentIn lets time pass, and returns how many packets of at least a size n has sent meanwhile.
func (r *rig) sentIn(length time.Duration, n *node, size int) float64 {
	match := func(p memnet.Packet) bool { return p.From == n.socket.LocalAddr() && len(p.Data) >= size }
	before := len(r.packets(match))
	r.pass(length)
	return float64(len(r.packets(match)) - before)
}
