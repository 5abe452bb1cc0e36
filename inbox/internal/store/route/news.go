package route

import (
	"math"
	"time"
)

// quietShare is how long news that a machine does not wait for may be held back, for each of the other machines, and up to a tick.
// So the writes for such news do not grow with their number.
const quietShare = 10 * time.Millisecond

// Machines is a set of their numbers.
type Machines [MaxMachines / 64]uint64

// Everyone returns the set of all.
func Everyone() (m Machines) {
	for i := range m {
		m[i] = math.MaxUint64
	}
	return m
}

// With returns the set with one more.
func (m Machines) With(machine int) Machines {
	m[machine/64] |= 1 << (machine % 64)
	return m
}

// Union returns the machines that are in either set.
func (m Machines) Union(other Machines) Machines {
	for i := range m {
		m[i] |= other[i]
	}
	return m
}

// Publish sends a shard's news to all other machines. It wakes those that wait for it. The rest get it with their next frame.
func (r *Router) Publish(shard int, news []byte, waiting Machines) {
	r.eachSession(func(s *session) {
		if i := (item{kind: kindNews, shard: uint8(shard), body: news}); waiting.With(s.place) == waiting {
			s.queue(Chat, i)
		} else {
			s.queueQuietly(i)
		}
	})
}

// queueQuietly is called with the lock held.
func (s *session) queueQuietly(i item) {
	delay, waited := time.Duration(s.machines()-1)*quietShare, len(s.lines[Chat].frames)
	if s.add(Chat, i); len(s.lines[Chat].frames) > 1 {
		nudge(s.ready)
	} else if waited == 0 && delay < tick {
		s.soon.Reset(delay)
	}
}
