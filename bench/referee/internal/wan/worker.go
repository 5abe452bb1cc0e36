package wan

import (
	"container/heap"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/lab/figures"
)

const (
	idleSleep = 150 * time.Microsecond
	readBatch = 256 // packets read from one host before the others get a turn
)

// worker is one thread that runs the links of a share of the hosts, and delivers
// for a share of the pairs of hosts. It polls, because the runtime's timers are
// only good to about a millisecond.
type worker struct {
	network  *Network
	epoll    int
	timeline timeline

	mu    sync.Mutex
	inbox []*packet // from any worker, for this one's timeline

	pickupLateness, deliveryLateness figures.Meter
	failedWrites                     atomic.Int64
}

func (w *worker) run() {
	// The thread outranks the system under test where that is allowed. If it is
	// not, the lateness figures show the effect.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -15)
	defer func() { _ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 0) }()

	ready := make([]unix.EpollEvent, len(w.network.hosts))
	pause := unix.NsecToTimespec(int64(idleSleep))
	lastPoll := w.network.now()
	for !w.network.closing.Load() {
		thisPoll := w.network.now()
		n, _ := unix.EpollWait(w.epoll, ready, 0)
		backlog := false
		for _, event := range ready[:max(n, 0)] {
			if !w.pickUp(w.network.hosts[event.Fd], lastPoll) {
				backlog = true
			}
		}
		w.advance()
		if !backlog {
			lastPoll = thisPoll
			_ = unix.Nanosleep(&pause, nil)
		}
	}
}

// pickUp sends a host's waiting packets up its link, and reports whether it got
// them all. None of them was there before emptyAt.
func (w *worker) pickUp(from *host, emptyAt time.Duration) bool {
	for range readBatch {
		p := packets.Get().(*packet)
		size, err := unix.Read(from.tun, p.data[:])
		if err != nil {
			packets.Put(p)
			return true
		}
		now := w.network.now()
		w.pickupLateness.Add(now - emptyAt)
		p.size = size
		if !w.launch(p, from, now) {
			packets.Put(p)
		}
	}
	return false
}

// launch passes p through its sender's uplink and on to its destination's worker.
func (w *worker) launch(p *packet, from *host, now time.Duration) bool {
	to, ok := p.destination()
	if !ok || to >= len(w.network.hosts) {
		return false
	}
	p.to, p.due, p.ahead = w.network.hosts[to], now, w.network.AppendRoute(p.hops[:0], from.index, to)
	if !p.cross() {
		return false
	}
	p.courier = w.network.courier(from.index, to)
	p.to.worker.accept(p)
	return true
}

func (w *worker) accept(p *packet) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inbox = append(w.inbox, p)
}

// advance moves every packet that is due one step on.
func (w *worker) advance() {
	w.mu.Lock()
	for _, p := range w.inbox {
		heap.Push(&w.timeline, p)
	}
	w.inbox = w.inbox[:0]
	w.mu.Unlock()

	for now := w.network.now(); len(w.timeline) > 0 && w.timeline[0].due <= now; {
		p := heap.Pop(&w.timeline).(*packet)
		switch {
		case len(p.ahead) == 0:
			w.deliver(p)
			packets.Put(p)
		case !p.cross():
			packets.Put(p)
		case len(p.ahead) > 0:
			heap.Push(&w.timeline, p)
		default:
			p.courier.accept(p)
		}
	}
}

func (w *worker) deliver(p *packet) {
	w.deliveryLateness.Add(w.network.now() - p.due)
	if _, err := unix.Write(p.to.tun, p.data[:p.size]); err != nil {
		w.failedWrites.Add(1)
	}
}
