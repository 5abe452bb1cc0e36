// Package netem emulates a host's access link: a rate cap each way, a finite buffer,
// delay, loss, reordering and cuts. Line is the model. Link puts a process's sockets
// behind a pair of lines, without root.
package netem

import (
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

// Line is one direction of a host's link: a drop-tail FIFO drained at a fixed
// rate, then random loss. It keeps no packets, only the time it will fall idle.
// It is safe for concurrent use.
type Line struct {
	mu             sync.Mutex
	bytesPerSecond float64
	buffer         time.Duration
	loss           float64
	random         func() float64
	cut            bool
	idleAt         time.Duration
	latest         time.Duration // of the offers so far
	counters       Counters
}

// NewLine returns an idle line.
func NewLine(mbit, lossPercent float64) *Line {
	l := &Line{buffer: bufferTime, random: rand.Float64}
	l.SetRate(mbit)
	l.SetLoss(lossPercent)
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
	if l.cut {
		l.counters.CutDrops++
		return 0, false
	}
	queued := (max(at, l.idleAt) - at).Seconds() * l.bytesPerSecond
	if queued+float64(size) > max(l.buffer.Seconds()*l.bytesPerSecond, minBufferBytes) {
		l.counters.BufferDrops++
		return 0, false
	}
	l.occupy(at, 1, size)
	if l.loss > 0 && l.random() < l.loss {
		l.counters.RandomDrops++
		return 0, false
	}
	return l.idleAt, true
}

// duration returns how long the line takes over size bytes.
func (l *Line) duration(size int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.timeFor(size)
}

func (l *Line) timeFor(size int) time.Duration {
	return time.Duration(float64(size) / l.bytesPerSecond * float64(time.Second))
}

func (l *Line) occupy(at time.Duration, packets, size int) {
	// At least a nanosecond each, so that times alone keep packets in order.
	l.idleAt = max(at, l.idleAt) + max(1, l.timeFor(size))
	l.latest = max(l.latest, at)
	l.counters.Packets += int64(packets)
	l.counters.Bytes += int64(size)
}

// SetRate applies to packets admitted from now on.
func (l *Line) SetRate(mbit float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytesPerSecond = mbit * 1e6 / 8
}

// SetBuffer sets how much the line queues, as time at its rate.
func (l *Line) SetBuffer(buffer time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.buffer = buffer
}

// Seed makes the line's random losses repeatable.
func (l *Line) Seed(seed uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.random = rand.New(rand.NewPCG(seed, 0)).Float64
}

// SetLoss sets the share of packets lost at random.
func (l *Line) SetLoss(percent float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.loss = percent / 100
}

// SetCut starts or stops dropping every packet.
func (l *Line) SetCut(cut bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cut = cut
}

// TakeCounters returns the counts since its last call.
func (l *Line) TakeCounters() Counters {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.counters
	l.counters = Counters{}
	return c
}
