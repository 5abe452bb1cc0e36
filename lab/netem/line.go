// Package netem emulates a host's access link: a rate cap each way, a finite buffer,
// delay, loss, reordering and cuts. Line is the model. Link puts a process's sockets
// behind a pair of lines, without root.
package netem

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"
)

// A host's line buffers bufferTime at its cap. Any line buffers at least minBufferBytes.
const (
	bufferTime     = 100 * time.Millisecond
	minBufferBytes = 32 << 10
)

// Counters describes one direction of a link. Bytes are IP bytes.
type Counters struct {
	Packets     int64 `json:"packets"`
	Bytes       int64 `json:"bytes"`
	BufferDrops int64 `json:"buffer_drops"`
	RandomDrops int64 `json:"random_drops"`
	CutDrops    int64 `json:"cut_drops"`
}

func (c *Counters) add(d Counters) {
	c.Packets += d.Packets
	c.Bytes += d.Bytes
	c.BufferDrops += d.BufferDrops
	c.RandomDrops += d.RandomDrops
	c.CutDrops += d.CutDrops
}

// Usage is what one host sent and received.
type Usage struct {
	Up   Counters `json:"up"`
	Down Counters `json:"down"`
}

// Add adds other's counts.
func (u *Usage) Add(other Usage) {
	u.Up.add(other.Up)
	u.Down.add(other.Down)
}

// Conditions describe one direction of a link.
type Conditions struct {
	Mbit float64
	// Buffer is how much the line queues, as time at its rate.
	Buffer time.Duration
	// Policer, if set, replaces the queue by a token bucket of this many bytes: a packet
	// passes at once or is dropped.
	Policer     int
	LossPercent float64
	// LossBurst, if set, gathers the losses into outages of this mean length.
	LossBurst time.Duration
	// Delay is added to the distance. When it shortens, packets still keep their order.
	Delay time.Duration
	// Jitter is the most that a packet is delayed at random. It keeps packets in order.
	Jitter time.Duration
	// ReorderPercent of the packets are held back, and overtaken.
	ReorderPercent float64
	// MTU, if set, drops larger packets without a word.
	MTU int
	Cut bool
}

// Line is one direction of a host's link: a drop-tail FIFO drained at a fixed
// rate, then random loss. It keeps no packets, only the time it will fall idle.
// It is safe for concurrent use.
type Line struct {
	mu         sync.Mutex
	conditions Conditions
	random     *rand.Rand
	idleAt     time.Duration
	latest     time.Duration // of the offers so far
	jitteredTo time.Duration // when the last packet left
	// The current or next outage of a line with bursty loss.
	outageFrom, outageTo time.Duration
	counters             Counters
}

// NewLine returns an idle line.
func NewLine(mbit, lossPercent float64) *Line {
	l := &Line{conditions: Conditions{Mbit: mbit, LossPercent: lossPercent, Buffer: bufferTime}}
	l.Seed(rand.Uint64())
	return l
}

// Admit offers the line a packet at time at, and returns when its last byte leaves.
// Packets leave in the order of the calls.
func (l *Line) Admit(at time.Duration, size int) (leaves time.Duration, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.admit(at, size)
}

// admitOverdue is Admit for a packet that may have been due before the latest offer.
// It then meets that offer's queue, and is not charged for the emulator's lateness.
func (l *Line) admitOverdue(at time.Duration, size int) (leaves time.Duration, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	overdue := max(l.latest-at, 0)
	leaves, ok = l.admit(at+overdue, size)
	return leaves - overdue, ok
}

func (l *Line) admit(at time.Duration, size int) (leaves time.Duration, ok bool) {
	c := &l.conditions
	if c.Cut || c.MTU > 0 && size > c.MTU {
		l.counters.CutDrops++
		return 0, false
	}
	// A token bucket lacks what a queue of the same rate would hold.
	queued := (max(at, l.idleAt) - at).Seconds() * l.bytesPerSecond()
	room := cmp.Or(float64(c.Policer), max(c.Buffer.Seconds()*l.bytesPerSecond(), minBufferBytes))
	if queued+float64(size) > room {
		l.counters.BufferDrops++
		return 0, false
	}
	l.occupy(at, 1, size)
	if l.loses(at) {
		l.counters.RandomDrops++
		return 0, false
	}
	if c.Policer > 0 {
		return l.disturb(at), true
	}
	return l.disturb(l.idleAt), true
}

func (l *Line) loses(at time.Duration) bool {
	share, burst := l.conditions.LossPercent/100, float64(l.conditions.LossBurst)
	if share == 0 || burst == 0 {
		return share > 0 && l.random.Float64() < share
	}
	for l.outageTo <= at {
		l.outageFrom = l.outageTo + time.Duration(l.random.ExpFloat64()*burst*(1-share)/share)
		l.outageTo = l.outageFrom + time.Duration(l.random.ExpFloat64()*burst)
	}
	return at >= l.outageFrom
}

// disturb adds delay, jitter and reordering.
func (l *Line) disturb(leaves time.Duration) time.Duration {
	c := &l.conditions
	if c.Jitter > 0 {
		leaves += time.Duration(l.random.Int64N(int64(c.Jitter)))
	}
	if c.Jitter > 0 || c.Delay > 0 {
		leaves = max(leaves+c.Delay, l.jitteredTo)
		l.jitteredTo = leaves
	}
	if c.ReorderPercent > 0 && l.random.Float64() < c.ReorderPercent/100 {
		leaves += reorderHold
	}
	return leaves
}

func (l *Line) bytesPerSecond() float64 { return l.conditions.Mbit * 1e6 / 8 }

// duration returns how long the line takes over size bytes.
func (l *Line) duration(size int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.timeFor(size)
}

func (l *Line) timeFor(size int) time.Duration {
	return time.Duration(float64(size) / l.bytesPerSecond() * float64(time.Second))
}

func (l *Line) occupy(at time.Duration, packets, size int) {
	// At least a nanosecond each, so that times alone keep packets in order.
	l.idleAt = max(at, l.idleAt) + max(1, l.timeFor(size))
	l.latest = max(l.latest, at)
	l.counters.Packets += int64(packets)
	l.counters.Bytes += int64(size)
}

// Change alters the conditions for packets admitted from now on.
func (l *Line) Change(change func(*Conditions)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.conditions)
}

// Conditions returns the present conditions.
func (l *Line) Conditions() (now Conditions) {
	l.Change(func(c *Conditions) { now = *c })
	return now
}

// SetRate changes Conditions.Mbit.
func (l *Line) SetRate(mbit float64) { l.Change(func(c *Conditions) { c.Mbit = mbit }) }

// SetBuffer changes Conditions.Buffer.
func (l *Line) SetBuffer(buffer time.Duration) { l.Change(func(c *Conditions) { c.Buffer = buffer }) }

// SetLoss changes Conditions.LossPercent.
func (l *Line) SetLoss(percent float64) { l.Change(func(c *Conditions) { c.LossPercent = percent }) }

// SetCut starts or stops dropping every packet.
func (l *Line) SetCut(cut bool) { l.Change(func(c *Conditions) { c.Cut = cut }) }

// Seed makes the line's random choices repeatable.
func (l *Line) Seed(seed uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.random = rand.New(rand.NewPCG(seed, 0))
}

// TakeCounters returns the counts since its last call.
func (l *Line) TakeCounters() Counters {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.counters
	l.counters = Counters{}
	return c
}
