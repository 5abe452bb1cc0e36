package bundle

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/internal/base/threads"
)

const (
	// beat is the time between a switch's rounds. No packet wakes it, since that would cost more than the packet.
	beat = 1500 * time.Microsecond
	// After a round that outlasts patience, the jobs have a thread each for a stint.
	patience, stint = 2 * beat, 200 * time.Millisecond
)

// Now is the time that labels carry. All processes of a machine share it, and it is never set.
func Now() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // cannot fail with these arguments
	return time.Duration(now.Nano())
}

// Switch is one machine's. It gathers at one socket, and hands out at two, since that is the dearer half.
type Switch struct {
	cfg     Config
	sockets []*socket // by port
	device  *device   // or nil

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
	err := s.sockets[0].acceptTrains()
	if err == nil && cfg.TCP {
		s.device, err = openDevice(TCPAddr(cfg.Index), s.sockets[0].fd)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// job does some of the work that waits at one socket, and reports whether there may be more.
type job func() (more bool)

// Run works until ctx ends. It holds one thread, and takes one for each port while that falls behind.
// Waking a thread is dear on a virtual machine, whose host must then find it a processor.
func (s *Switch) Run(ctx context.Context) {
	defer s.close()
	jobs := []job{s.gathering(s.sockets[0])}
	for _, socket := range s.sockets[1:] {
		jobs = append(jobs, s.handingOut(socket))
	}
	for ctx.Err() == nil {
		if !play(jobs, time.Now().Add(stint)) {
			continue
		}
		var working sync.WaitGroup
		for i := range jobs {
			working.Go(func() { play(jobs[i:i+1], time.Now().Add(stint)) })
		}
		working.Wait()
	}
}

// play does the jobs once a beat until a time. If they are several, it gives up once a round outlasts patience.
func play(jobs []job, until time.Time) (behind bool) {
	var napper threads.Napper
	for woke := time.Now(); woke.Before(until); {
		more := false
		for _, do := range jobs {
			more = do() || more
		}
		if !more {
			napper.Nap(woke.Add(beat))
			woke = time.Now()
		} else if now := time.Now(); now.After(until) || len(jobs) > 1 && now.Sub(woke) > patience {
			return now.Sub(woke) > patience
		}
	}
	return false
}

func (s *Switch) close() {
	for _, socket := range s.sockets {
		socket.close()
	}
	if s.device != nil {
		s.device.close()
	}
}

func (s *Switch) gathering(intake *socket) job {
	port := s.cfg.Port + 1 + uint16(s.cfg.Index%(Ports-1))
	g := newGatherer(s.cfg, func(to netip.Addr, bundle []byte) {
		intake.send(to, []train{{port, len(bundle), bundle}})
	})
	var flushed time.Duration
	return func() bool {
		messages := intake.receive()
		now := Now()
		for _, m := range messages {
			if m.from == g.own {
				g.take(now, m.train)
			} else {
				g.stats.Refused++
			}
		}
		// A switch that is behind finds everything overdue, and smaller bundles would put it further behind.
		more := s.gatherPackets(g) || len(messages) == readBatch
		if now-flushed > beat || !more && now-flushed > beat/2 {
			g.flush(now)
			flushed = now
		}
		s.collect(&g.stats)
		return more
	}
}

// gatherPackets reports whether the device may have more.
func (s *Switch) gatherPackets(g *gatherer) (more bool) {
	if s.device == nil {
		return false
	}
	for range writeBatch {
		packet := s.device.read()
		if len(packet) == 0 {
			return false
		}
		if machine := s.cfg.machineFor(packet); machine >= 0 {
			g.takePacket(Now(), s.cfg.Machines[machine], packet)
		}
	}
	return true
}

func (s *Switch) handingOut(socket *socket) job {
	u := newUnpacker(s.cfg)
	var trains, datagrams []train
	var packets holder
	return func() bool {
		messages := socket.receive()
		now := Now()
		trains = trains[:0]
		for _, m := range messages {
			trains = u.open(now, m.from, m.data, trains)
		}
		datagrams = packets.keep(trains, datagrams[:0])
		socket.send(s.cfg.own(), datagrams)
		packets.release(now, s.writePacket)
		u.handedOut(Now(), trains)
		s.collect(&u.stats)
		return len(messages) == readBatch
	}
}

func (s *Switch) writePacket(packet []byte) {
	if s.device != nil {
		s.device.write(packet)
	}
}

// collect takes over what a job has counted.
func (s *Switch) collect(stats *Stats) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stats.Add(*stats)
	clear(stats.Late)
	*stats = Stats{Late: stats.Late}
}

// TakeStats returns the counts since its last call. It is for a switch that runs.
func (s *Switch) TakeStats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats, overflows := s.stats, s.sockets[0].overflows()
	stats.Overflows, s.overflows, s.stats = overflows-s.overflows, overflows, Stats{}
	return stats
}
