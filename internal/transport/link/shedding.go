package link

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/cell"
)

// A node sheds once its CPU has been its limit for shedProof. It tells its peers, whose streams then make each
// message cost less. That relieves the node, so the state outlasts its cause by shedMemory. journal/thrift.md has the reasons.
const (
	shedProof, shedMemory = 500 * time.Millisecond, 5 * time.Second
	// A peer's word holds for so long. Every packet that has room repeats it.
	shedWordLife = 4 * time.Second
)

// shedding is a node's own state.
type shedding struct {
	proven time.Duration
	until  clock.Time
}

// limitedByCPU takes how long the last period's packets lay unread. That counts by itself, since a node that chat alone fills has no limit for bulk.
func (a *access) limitedByCPU(waited time.Duration) bool {
	return a.cpu.binds() || waited > 3*mostUnread/2 || a.lateness > 2*mostUnread && a.cpu.lacksCPU()
}

// update takes a period, and whether the node's CPU has been its limit. One pause proves little.
func (s *shedding) update(now clock.Time, elapsed time.Duration, limited bool) {
	if elapsed = min(elapsed, 3*mostUnread); !limited {
		s.proven = max(s.proven-elapsed, 0)
	} else if s.proven = min(s.proven+elapsed, shedProof); s.proven == shedProof || now < s.until {
		s.until = now + shedMemory
	}
}

// Sheds reports whether the node has lately held bulk back for want of CPU.
func (e *Endpoint) Sheds() bool { return e.now < e.access.shedding.until }

// Sheds reports whether either end has.
func (l *Link) Sheds() bool { return l.endpoint.Sheds() || l.endpoint.now < l.in.peerShedsUntil }

// appendShedding adds the node's word to a packet that has so much room.
func (l *Link) appendShedding(packet []byte, room int) []byte {
	if !l.endpoint.Sheds() || room < cell.HeaderSize {
		return packet
	}
	return cell.Header{Kind: cell.Shedding}.Append(packet, 0)
}
