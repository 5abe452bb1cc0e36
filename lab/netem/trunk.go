package netem

import (
	"math"
	"net/netip"
	"sync/atomic"
	"time"
)

// TrunkState is all that the hosts behind a trunk share: when it falls idle each way, in Unix
// nanoseconds. It takes no lock, so it can lie in memory that is mapped by processes which may be paused.
type TrunkState struct{ up, down atomic.Int64 }

// Trunk is a host's place behind a line that it shares with others. The line is
// a drop-tail FIFO each way, whose rate is in each host's Settings.
type Trunk struct {
	State  *TrunkState
	Buffer time.Duration
	// Inside reports whether a peer is behind the same trunk, so that its packets do not cross it.
	Inside func(netip.AddrPort) bool
}

type direction bool

const up, down direction = true, false

// crossTrunk offers the trunk size bytes that are ready at time at, and returns when they have
// crossed it. They are refused if they would leave its buffer fuller than the given share.
func (l *Link) crossTrunk(way direction, peer netip.AddrPort, at time.Duration, size int, share float64) (time.Duration, bool) {
	trunk, bytesPerSecond := l.geography.Trunk, l.settings.Load().TrunkMbit*1e6/8
	if trunk == nil || bytesPerSecond == 0 || trunk.Inside(peer) {
		return at, true
	}
	idleAt := &trunk.State.down
	if way == up {
		idleAt = &trunk.State.up
	}
	room := share * max(trunk.Buffer.Seconds()*bytesPerSecond, minBufferBytes)
	for {
		idle, now := idleAt.Load(), time.Now()
		queue := max(time.Duration(idle-now.UnixNano()), 0)
		if queue > 0 && queue.Seconds()*bytesPerSecond+float64(size) > room {
			return 0, false
		}
		leaves := now.Add(queue + time.Duration(float64(size)/bytesPerSecond*float64(time.Second)))
		if idleAt.CompareAndSwap(idle, leaves.UnixNano()) {
			return max(at, leaves.Sub(l.started)), true
		}
	}
}

// admit passes a datagram over the trunk and the host's own line. The trunk comes first
// both ways, because other processes can meet a packet there only at the present time.
func (l *Link) admit(way direction, peer netip.AddrPort, at time.Duration, size int) (time.Duration, bool) {
	at, ok := l.crossTrunk(way, peer, at, size+udpOverhead, 1)
	if !ok {
		return 0, false
	}
	return l.line(way).admitOverdue(at, size+udpOverhead)
}

// reserve is Line.reserve behind the trunk, of whose buffer a stream takes at most half.
func (l *Link) reserve(way direction, peer netip.AddrPort, at time.Duration, size int) (taken int, when time.Duration) {
	if _, room := l.crossTrunk(way, peer, at, 0, 0.5); !room {
		return 0, l.now() + timerSlack
	}
	if l.settings.Load().TrunkMbit > 0 {
		size = min(size, burstBytes)
	}
	taken, when = l.line(way).reserve(at, size)
	if taken > 0 {
		when, _ = l.crossTrunk(way, peer, when, taken+taken*tcpOverhead/segmentBytes, math.Inf(1))
	}
	return taken, when
}

func (l *Link) line(way direction) *Line {
	if way == up {
		return l.Up
	}
	return l.Down
}
