package link

import "time"

// tunnelledFlag, in the first byte of a client's Ping, tells its entry that TCP carries the link.
const tunnelledFlag = 1

// SetTunnelled tells both ends of a client's link whether TCP carries it, which holds up all packets while it repairs one.
func (l *Link) SetTunnelled(tunnelled bool) {
	if tunnelled != l.tunnelled && l.Open() {
		l.tunnelled = tunnelled
		l.Ping()
	}
}

// Tunnelled reports whether TCP carries the link.
func (l *Link) Tunnelled() bool { return l.tunnelled }

// repairPause is how long a tunnel's TCP may hold up packets that it has room for. That is neither a queue nor a silence.
func (l *Link) repairPause() time.Duration {
	const longest = 700 * time.Millisecond
	if !l.tunnelled {
		return 0
	}
	return min(2*l.repair.least.Value(), longest)
}
