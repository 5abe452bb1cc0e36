package link

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/cell"
)

// A node sheds once its CPU has been its limit for shedProof. It tells its peers, whose streams then make each
// message cost less. That relieves the node, so the state outlasts its cause by shedMemory. journal/full-machine.md has the reasons.
const (
	shedProof, shedMemory = 500 * time.Millisecond, 5 * time.Second
	// A peer's word holds for so long. Every packet that has room repeats it.
	shedWordLife = 4 * time.Second
	// A peer that sheds may be this late without counting as silent.
	shedSilence = 3 * time.Second
)

// shedding is a node's own state.
type shedding struct {
	proven time.Duration
	until  clock.Time
	heldAt clock.Time // when bulk last took all that it was allowed, or the CPU had no room for more
}

// limitedByCPU takes how long the last period's packets lay unread. That counts by itself, since a node that chat alone fills has no limit for bulk.
func (a *access) limitedByCPU(waited time.Duration) bool {
	return a.cpu.binds() || waited > 3*mostUnread/2 || a.lateness > 2*mostUnread && a.cpu.lacksCPU()
}

// update takes a period, and whether the node's CPU has been its limit. One pause proves little, and a node that is swamped needs no more proof.
func (s *shedding) update(now clock.Time, elapsed time.Duration, limited, swamped bool) {
	if elapsed = min(elapsed, 3*mostUnread); !limited {
		s.proven = max(s.proven-elapsed, 0)
	} else if s.proven = min(s.proven+elapsed, shedProof); swamped || s.proven == shedProof || now < s.until {
		s.until = now + shedMemory
	}
}

// Sheds reports whether the node has lately held bulk back for want of CPU.
func (e *Endpoint) Sheds() bool { return e.now < e.access.shedding.until }

// CPULimitsBulk reports whether the node sheds, and the bulk that it allows has lately been used up.
func (e *Endpoint) CPULimitsBulk() bool {
	return e.Sheds() && e.now-e.access.shedding.heldAt < shedProof
}

// Sheds reports whether either end has.
func (l *Link) Sheds() bool { return l.endpoint.Sheds() || l.peerSheds() }

// peerSheds goes by a listed relay's word on any of its links, since most of them are seldom used.
func (l *Link) peerSheds() bool {
	return l.endpoint.now < l.in.peerShedsUntil || l.listed != nil && l.endpoint.now < l.listed.shedsUntil
}

func (l *Link) hearShedding() {
	l.in.peerShedsUntil = l.endpoint.now + shedWordLife
	if id := l.identity(); id != nil {
		id.shedsUntil = l.in.peerShedsUntil
	}
}

// appendShedding adds the node's word to a packet that has so much room.
func (l *Link) appendShedding(packet []byte, room int) []byte {
	if !l.endpoint.Sheds() || room < cell.HeaderSize {
		return packet
	}
	return cell.Header{Kind: cell.Shedding}.Append(packet, 0)
}
