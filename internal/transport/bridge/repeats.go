package bridge

import (
	"time"

	"lanternpost/internal/transport/link"
)

const (
	// A handshake's packet is repeated after half the time that its connection took to open, and then twice as late, within these.
	longestFirstRepeat, longestRepeat = 3 * time.Second, 6 * time.Second
	mostRemembered                    = 64
)

// repeats thins out the copies of links' handshakes. A link repeats those at least every 1.2 s, since it does not know
// the round trip yet. A stream loses none, and a transport may pad each to a full packet, so they can fill a slow line.
type repeats map[string]repeat

type repeat struct {
	sentAt time.Time
	times  int
}

// isDue reports whether a datagram should go into a connection that took so long to open, and notes it if so.
func (r repeats) isDue(datagram []byte, opening time.Duration) bool {
	if !link.IsHandshake(datagram) {
		return true
	}
	last, known := r[string(datagram)]
	if known && time.Since(last.sentAt) < doubled(min(opening/2, longestFirstRepeat), min(last.times-1, 1), longestRepeat) {
		return false
	} else if !known && len(r) >= mostRemembered {
		clear(r)
	}
	r[string(datagram)] = repeat{time.Now(), last.times + 1}
	return true
}

// isNew is for datagrams that wait for a connection, which needs only one of each.
func (r repeats) isNew(datagram []byte) bool {
	_, known := r[string(datagram)]
	return !known && r.isDue(datagram, 0)
}

// leave notes that all which were waiting go now.
func (r repeats) leave() repeats {
	for datagram := range r {
		r[datagram] = repeat{time.Now(), 1}
	}
	return r
}
