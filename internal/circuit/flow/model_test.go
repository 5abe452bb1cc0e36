package flow

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"pgregory.net/rapid"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/transport/cell"
)

// weather is what a model network does to cells, and what applications do to a stream.
type weather struct {
	Seed              uint64
	Delays            [split.Legs]time.Duration
	Jitter            time.Duration
	Loss, Repeats     float64
	Dead              [split.Legs]bool
	Stalls, Whims     bool // legs pause for seconds; ends shrink, ping, rewind and stop reading
	Sizes, CellLimits [2]int
}

func drawWeather(t *rapid.T) weather {
	millis := func(most int) time.Duration {
		return time.Duration(rapid.IntRange(0, most).Draw(t, "ms")) * time.Millisecond
	}
	w := weather{
		Seed: rapid.Uint64().Draw(t, "seed"), Jitter: millis(200),
		Loss:    rapid.SampledFrom([]float64{0, 0.01, 0.1, 0.3}).Draw(t, "loss"),
		Repeats: rapid.SampledFrom([]float64{0, 0.2}).Draw(t, "repeats"),
		Stalls:  rapid.Bool().Draw(t, "stalls"), Whims: rapid.Bool().Draw(t, "whims"),
	}
	living := rapid.IntRange(0, split.Legs-1).Draw(t, "living")
	for slot := range w.Delays {
		w.Delays[slot], w.Dead[slot] = time.Millisecond+millis(400), slot != living && rapid.Bool().Draw(t, "dead")
	}
	for i := range 2 {
		w.Sizes[i] = rapid.SampledFrom([]int{0, 1, MaxSegment, MaxSegment + 1, 20_000, 500_000}).Draw(t, "size")
		w.CellLimits[i] = rapid.SampledFrom([]int{0, 200, 100_000}).Draw(t, "limit")
	}
	return w
}

type end struct {
	Stream
	memory      Memory
	offset      clock.Time // the ends' clocks differ
	wrote, read []byte
	unwritten   []byte
	readsAt     clock.Time
	whimAt      clock.Time
	splitter    split.Splitter
	open        bool // it never ends its direction
	onRead      func(n int)
}

type arrival struct {
	at    clock.Time
	to    *end
	slot  int
	bulk  bool
	frame []byte
	seen  *bool // shared by the copies of one sealed cell
}

// model is two ends and the legs between them, in simulated time.
type model struct {
	weather
	t         rapid.TB
	random    *rand.Rand
	now       clock.Time
	ends      [2]*end
	flying    []arrival
	frames    int
	stalledTo [split.Legs]clock.Time
}

func newModel(t rapid.TB, w weather) *model {
	m := &model{weather: w, t: t, random: rand.New(rand.NewPCG(w.Seed, 1)), now: time.Second}
	for i := range m.ends {
		e := &end{offset: time.Duration(m.random.Int64N(int64(time.Hour))), wrote: make([]byte, w.Sizes[i])}
		_, _ = rand.NewChaCha8([32]byte{byte(i), byte(w.Seed)}).Read(e.wrote)
		e.unwritten, e.memory.Cells = e.wrote, &cell.Pool{Limit: w.CellLimits[i]}
		e.Init(&e.memory, m.now+e.offset)
		for slot := range split.Legs {
			e.Joined(0, slot)
		}
		e.Answers, m.ends[i] = i == 1, e
	}
	return m
}

func (m *model) chance(p float64) bool { return m.random.Float64() < p }

// run reports whether both directions finished in time. It moves time on only to
// an arrival or a Deadline, so a stream that forgets a timer never finishes.
func (m *model) run(limit time.Duration) bool {
	for m.now < limit {
		m.deliver()
		next, finished := clock.Never, true
		for i, e := range m.ends {
			m.use(e, m.ends[1-i])
			if due := e.Deadline(m.now + e.offset); due != clock.Never {
				next = min(next, due-e.offset)
			}
			if e.Readable() > 0 {
				next = min(next, e.readsAt)
			}
			finished = finished && e.Arrived() && e.Readable() == 0 && e.Unacknowledged() == 0
		}
		if finished {
			return true
		}
		if len(m.flying) > 0 {
			next = min(next, m.flying[0].at)
		}
		if next <= m.now {
			m.t.Fatalf("at %v a deadline that has passed would make the node spin", m.now)
		}
		m.now = next
	}
	return false
}

func (m *model) deliver() {
	for ; len(m.flying) > 0 && m.flying[0].at <= m.now; m.flying = m.flying[1:] {
		a := m.flying[0]
		c := a.to.memory.Cells.New(cell.Data, 0).Append(a.frame...)
		// A stream straight over a link has no replay window, so some copies pass for the first.
		if c.Bulk = a.bulk; !a.to.Receive(m.now+a.to.offset, c, a.slot, !*a.seen || m.chance(m.Repeats)) {
			m.t.Fatalf("at %v an honest frame was called a breach", m.now)
		}
		*a.seen = true
	}
}

// use is one turn of the application and of the circuit at e.
func (m *model) use(e, peer *end) {
	now := m.now + e.offset
	if m.Whims && m.now >= e.whimAt && m.chance(0.05) {
		e.whimAt = m.now + 30*time.Millisecond // or each Rewind's cells would cause more
		whims := []func(){
			func() { e.Shrink(now + time.Hour) }, e.Ping, e.Renew, e.Rewind,
			func() { e.ForgetLeg(m.random.IntN(split.Legs)) },
			func() { e.readsAt = m.now + time.Duration(m.random.Int64N(int64(5*time.Second))) },
		}
		whims[m.random.IntN(len(whims))]()
	}
	for m.now >= e.readsAt && e.Readable() > 0 {
		buffer := make([]byte, 1+m.random.IntN(3000))
		buffer = buffer[:e.Read(now, buffer)]
		if !bytes.HasPrefix(peer.wrote[len(e.read):], buffer) {
			m.t.Fatalf("the bytes after %d are not the ones written", len(e.read))
		}
		e.read = append(e.read, buffer...)
		if e.onRead != nil {
			e.onRead(len(buffer))
		}
	}
	for busy := true; busy; {
		for len(e.unwritten) > 0 && e.Writable() > 0 {
			e.unwritten = e.unwritten[e.Write(now, e.unwritten[:min(len(e.unwritten), 1+m.random.IntN(1<<m.random.IntN(18)))]):]
		}
		if len(e.unwritten) == 0 && !e.open {
			e.CloseWrite()
		}
		c := e.Next(now, true)
		if busy = c != nil; busy {
			m.carry(c, e, peer)
			e.memory.Cells.Free(c)
		}
	}
}

// carry splits as an entry does, except that it cannot tell which legs are dead.
func (m *model) carry(c *cell.Cell, from, to *end) {
	if m.frames++; !IsFrameSize(c.Len()) || m.frames > 200_000 || len(m.flying) > 20_000 {
		m.t.Fatalf("at %v frame %d has %d bytes, and %d are on their way", m.now, m.frames, c.Len(), len(m.flying))
	}
	route, slots, weights := split.Route(c.Route), []int{}, [split.Legs]int{}
	for i := range split.Legs {
		if !route.Avoids(i) {
			weights[i] = 1
		}
		if i < route.Copies() {
			slots = append(slots, route.Rank(i))
		}
	}
	if slot := from.splitter.Peek(weights); c.Bulk && slot >= 0 {
		from.splitter.Deal(weights, slot)
		slots = []int{slot}
	}
	a := arrival{to: to, bulk: c.Bulk, frame: bytes.Clone(c.Body()), seen: new(bool)}
	for _, a.slot = range slots {
		if m.Stalls && m.chance(0.003) {
			m.stalledTo[a.slot] = m.now + time.Duration(m.random.Int64N(int64(40*time.Second)))
		}
		for again := !m.Dead[a.slot] && !m.chance(m.Loss); again; again = m.chance(m.Repeats) {
			a.at = max(m.now, m.stalledTo[a.slot]) + m.Delays[a.slot] + time.Duration(m.random.Int64N(int64(m.Jitter)+1))
			place, _ := slices.BinarySearchFunc(m.flying, a.at+1, func(a arrival, at clock.Time) int { return int(a.at - at) })
			m.flying = slices.Insert(m.flying, place, a)
		}
	}
}
