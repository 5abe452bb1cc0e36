package bundle

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/internal/base/threads"
)

// beat is the time between a switch's rounds. No packet wakes it, since that would cost more than the packet.
const beat = time.Millisecond

// Now is the time that labels carry. All processes of a machine share it, and it is never set.
func Now() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // cannot fail with these arguments
	return time.Duration(now.Nano())
}

// Switch is one machine's. It gathers on one thread, and hands out on two, since that is the dearer half.
type Switch struct {
	cfg     Config
	sockets []*socket // by port

	mu        sync.Mutex
	stats     Stats
	overflows int64 // the intake's count at the last TakeStats
}

// Open binds a switch's ports, until Run ends.
func Open(cfg Config) (*Switch, error) {
	s := &Switch{cfg: cfg}
	for port := range uint16(Ports) {
		socket, err := listen(netip.AddrPortFrom(cfg.own(), cfg.Port+port))
		if err != nil {
			s.close()
			return nil, err
		}
		s.sockets = append(s.sockets, socket)
	}
	if err := s.sockets[0].acceptTrains(); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// Run works until ctx ends. It holds a thread for each port.
func (s *Switch) Run(ctx context.Context) {
	defer s.close()
	var loops sync.WaitGroup
	loops.Go(func() { s.gather(ctx, s.sockets[0]) })
	for _, socket := range s.sockets[1:] {
		loops.Go(func() { s.handOut(ctx, socket) })
	}
	loops.Wait()
}

func (s *Switch) close() {
	for _, socket := range s.sockets {
		socket.close()
	}
}

func (s *Switch) gather(ctx context.Context, intake *socket) {
	port := s.cfg.Port + 1 + uint16(s.cfg.Index%(Ports-1))
	g := newGatherer(s.cfg, func(to netip.Addr, bundle []byte) {
		intake.send(to, []train{{port, len(bundle), bundle}})
	})
	s.repeat(ctx, &g.stats, func() bool {
		messages := intake.receive()
		now := Now()
		for _, m := range messages {
			if m.from == g.own {
				g.take(now, m.train)
			} else {
				g.stats.Refused++
			}
		}
		g.flush(now)
		return len(messages) == readBatch
	})
}

func (s *Switch) handOut(ctx context.Context, socket *socket) {
	u := newUnpacker(s.cfg)
	var trains []train
	s.repeat(ctx, &u.stats, func() bool {
		messages := socket.receive()
		now := Now()
		trains = trains[:0]
		for _, m := range messages {
			trains = u.open(now, m.from, m.data, trains)
		}
		socket.send(s.cfg.own(), trains)
		u.handedOut(Now(), trains)
		return len(messages) == readBatch
	})
}

// repeat plays rounds, and naps after each that leaves nothing waiting. It collects what they count in stats.
func (s *Switch) repeat(ctx context.Context, stats *Stats, round func() (more bool)) {
	var napper threads.Napper
	for ctx.Err() == nil {
		began := time.Now()
		more := round()
		s.mu.Lock()
		s.stats.Add(*stats)
		s.mu.Unlock()
		clear(stats.Late)
		*stats = Stats{Late: stats.Late}
		if !more {
			napper.Nap(began.Add(beat))
		}
	}
}

// TakeStats returns the counts since its last call. It is for a switch that runs.
func (s *Switch) TakeStats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats, overflows := s.stats, s.sockets[0].overflows()
	stats.Overflows, s.overflows, s.stats = overflows-s.overflows, overflows, Stats{}
	return stats
}
