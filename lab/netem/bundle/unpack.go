package bundle

import (
	"net/netip"
	"time"
)

// Two machines' clocks drift apart by less than one part in driftParts.
const driftParts = 5000

// sender is what a switch knows of another.
type sender struct {
	life     uint64
	expected int64 // the next bundle's count of those before it

	// A bundle arrives after it was sent. So the least difference of the two stamps is a bound on
	// how far our clock is ahead, and a time that is moved by as much or more is never early.
	bound, boundAt time.Duration
	// The offset follows the bound. A fall would swap datagrams, so times up to the
	// knee, which was the latest one so far, keep the former offset.
	offset, former time.Duration
	knee, latest   time.Duration
}

// convert moves a time to our clock, and keeps its order among the others.
func (s *sender) convert(at time.Duration) time.Duration {
	s.latest = max(s.latest, at)
	return max(at+s.offset, min(at, s.knee)+s.former)
}

// hear takes a bundle's header, and returns how many more datagrams are missing. A bundle that was overtaken makes that negative.
func (s *sender) hear(now time.Duration, h header, datagrams int64) (missing int64) {
	difference := now - h.sent
	if h.life != s.life {
		*s = sender{life: h.life, expected: h.before, bound: difference, boundAt: now, offset: difference, former: difference}
	}
	s.bound, s.boundAt = min(difference, s.bound+(now-s.boundAt)/driftParts), now
	if s.bound >= s.offset {
		s.offset = s.bound
	} else if s.knee == 0 || h.sent > s.knee+2*longestGather { // nothing from before the last knee is still to come
		s.offset, s.former, s.knee = s.bound, s.offset, s.latest
	}
	missing = max(h.before+datagrams-s.expected, 0) - datagrams
	s.expected = max(s.expected, h.before+datagrams)
	return missing
}

// unpacker opens bundles. It is handed its time.
type unpacker struct {
	senders map[netip.Addr]*sender
	stats   Stats
}

func newUnpacker(cfg Config) *unpacker {
	u := &unpacker{senders: map[netip.Addr]*sender{}}
	for _, machine := range cfg.Machines {
		u.senders[machine] = &sender{}
	}
	return u
}

// open appends the trains of a bundle that has arrived by now, with their labels set by our clock.
func (u *unpacker) open(now time.Duration, from netip.Addr, bundle []byte, trains []train) []train {
	h, more, ok := parse(bundle, trains)
	s := u.senders[from]
	if !ok || s == nil {
		u.stats.Refused++
		return trains
	}
	var datagrams int64
	for _, t := range more[len(trains):] {
		datagrams += int64(t.count())
	}
	u.stats.Lost += s.hear(now, h, datagrams)
	for _, t := range more[len(trains):] {
		for labelled := range t.datagrams() {
			datagram, label := cutLabel(labelled)
			label.At = s.convert(label.At)
			label.Append(datagram) // in place
		}
	}
	return more
}

// handedOut counts trains that had reached their hosts by now.
func (u *unpacker) handedOut(now time.Duration, trains []train) {
	for _, t := range trains {
		_, first := cutLabel(t.data[:t.stride])
		u.stats.HandedOut += int64(t.count())
		if late := now - first.due(); late > 0 {
			u.stats.addLate(int(min((late-1)/time.Millisecond+1, latestMillis)), int64(t.count()))
		}
	}
}
