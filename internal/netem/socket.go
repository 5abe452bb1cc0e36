package netem

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"lanternpost/internal/udp"
)

const (
	// Timers fire up to a millisecond late, so senders release packets in clumps.
	// The downlink counts a packet as that much older, which undoes both effects.
	timerSlack = time.Millisecond

	reorderHold = 10 * time.Millisecond // how long a reordered packet is kept back
	writeBatch  = 64
)

type socket struct {
	udp.Socket
	link *Link

	arriving timeline // the reader's
	backlog  bool     // the reader's: the kernel may have more

	read struct {
		sync.Mutex
		deadline time.Time // the caller's
		applied  time.Time // the inner socket's
		nextDue  time.Time
	}
	write struct {
		sync.Mutex
		leaving timeline
		timer   *time.Timer
		closed  bool
	}
	flushing struct {
		sync.Mutex
		held  []*packet
		batch []udp.Datagram
	}
}

// WrapSocket puts a UDP socket behind the link. Its MTU is 1500.
func (l *Link) WrapSocket(inner udp.Socket) udp.Socket {
	s := &socket{Socket: inner, link: l}
	s.write.timer = time.AfterFunc(math.MaxInt64, s.flush)
	return s
}

// cross returns when a datagram that is offered to a line comes out, if it does.
func (l *Link) cross(line *Line, at time.Duration, d udp.Datagram, delayed bool) (due time.Duration, ok bool) {
	if len(d.Data) > maxDatagram {
		return 0, false
	}
	if due, ok = line.Admit(at, len(d.Data)+udpOverhead); !ok {
		return 0, false
	}
	if delayed {
		due += l.geography.Delay(d.Addr)
	}
	if share := math.Float64frombits(l.reorder.Load()); share > 0 && rand.Float64() < share {
		due += reorderHold
	}
	return due, true
}

func (s *socket) Write(batch []udp.Datagram) {
	w, now := &s.write, s.link.now()
	w.Lock()
	defer w.Unlock()
	if w.closed {
		return
	}
	armed := time.Duration(math.MaxInt64)
	if len(w.leaving) > 0 {
		armed = w.leaving[0].due
	}
	for _, d := range batch {
		if due, ok := s.link.cross(s.link.up, now, d, true); ok {
			w.leaving.hold(due, d.Addr, d.Data)
		}
	}
	if len(w.leaving) > 0 && w.leaving[0].due < armed {
		w.timer.Reset(w.leaving[0].due - now)
	}
}

// flush sends what is due, and sets the timer for the rest.
func (s *socket) flush() {
	f := &s.flushing
	f.Lock()
	defer f.Unlock()
	for more := true; more; {
		f.held, more = s.takeLeaving(f.held[:0])
		f.batch = f.batch[:0]
		for _, p := range f.held {
			f.batch = append(f.batch, udp.Datagram{Addr: p.addr, Data: p.data()})
		}
		s.Socket.Write(f.batch)
		for _, p := range f.held {
			packets.Put(p)
		}
	}
}

func (s *socket) takeLeaving(due []*packet) (_ []*packet, more bool) {
	w, now := &s.write, s.link.now()
	w.Lock()
	defer w.Unlock()
	for len(due) < writeBatch {
		p := w.leaving.takeDue(now)
		if p == nil {
			if len(w.leaving) > 0 {
				// The floor keeps a fast link from waking for every packet.
				w.timer.Reset(max(w.leaving[0].due-now, timerSlack/2))
			}
			return due, false
		}
		due = append(due, p)
	}
	return due, true
}

func (s *socket) Read(batch []udp.Datagram) (int, error) {
	// The kernel's queue is emptied first, or it would act as a second, larger buffer.
	if !s.backlog {
		if n := s.deliver(batch, s.link.now()); n > 0 {
			s.backlog = n < len(batch) // so that the next call looks at the kernel's queue
			return n, nil
		}
	}
	for {
		if err := s.wakeForNextDue(); err != nil {
			return 0, err
		}
		n, err := s.Socket.Read(batch)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, err
		}
		now := s.link.now()
		s.backlog = n == len(batch)
		for _, d := range batch[:n] {
			if due, ok := s.link.cross(s.link.down, now-timerSlack, d, !s.link.geography.Listed); ok {
				s.arriving.hold(due, d.Addr, d.Data)
			}
		}
		if n = s.deliver(batch, now); n > 0 {
			return n, nil
		}
		if s.pastDeadline() {
			return 0, os.ErrDeadlineExceeded
		}
	}
}

func (s *socket) deliver(batch []udp.Datagram, now time.Duration) (n int) {
	for ; n < len(batch); n++ {
		p := s.arriving.takeDue(now)
		if p == nil {
			break
		}
		room := batch[n].Data[:cap(batch[n].Data)]
		batch[n] = udp.Datagram{Addr: p.addr, Data: room[:copy(room, p.data())]}
		packets.Put(p)
	}
	return n
}

func (s *socket) wakeForNextDue() error {
	r := &s.read
	r.Lock()
	defer r.Unlock()
	r.nextDue = time.Time{}
	if len(s.arriving) > 0 {
		// A deadline in the past would fail the read without looking at the queue.
		const leastWait = 50 * time.Microsecond
		r.nextDue = s.link.started.Add(max(s.arriving[0].due, s.link.now()+leastWait))
	}
	return s.applyDeadline()
}

func (s *socket) SetReadDeadline(t time.Time) error {
	s.read.Lock()
	defer s.read.Unlock()
	s.read.deadline = t
	return s.applyDeadline()
}

func (s *socket) applyDeadline() error {
	r := &s.read
	first := r.deadline
	if first.IsZero() || !r.nextDue.IsZero() && r.nextDue.Before(first) {
		first = r.nextDue
	}
	if first.Equal(r.applied) {
		return nil
	}
	r.applied = first
	return s.Socket.SetReadDeadline(first)
}

func (s *socket) pastDeadline() bool {
	s.read.Lock()
	defer s.read.Unlock()
	return !s.read.deadline.IsZero() && time.Until(s.read.deadline) <= 0
}

// Close loses the packets that are still held.
func (s *socket) Close() error {
	s.write.Lock()
	defer s.write.Unlock()
	s.write.closed, s.write.leaving = true, nil
	s.write.timer.Stop()
	return s.Socket.Close()
}
