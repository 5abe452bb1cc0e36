package tunnel

import "time"

const (
	// UDP counts as blocked after this many datagrams in a row, spread over at
	// least this long, had no answer. One alone may be an acknowledgement.
	silentDatagrams = 3
	silentTime      = time.Second
	// A pause in sending this long starts the count again.
	forgetTime = 30 * time.Second

	minBackoff = time.Second
	maxBackoff = time.Minute
)

// route decides how datagrams travel to one entry. Its zero value uses UDP.
type route struct {
	unanswered     int
	since, written time.Time
	// backoff spaces out the tries of whichever transport is not in use.
	backoff time.Duration
	nextTry time.Time
}

// sentDirect notes a datagram sent by UDP, and reports whether to open a tunnel.
func (r *route) sentDirect(now time.Time) bool {
	if r.unanswered == 0 || now.Sub(r.written) > forgetTime {
		r.unanswered, r.since = 0, now
	}
	r.unanswered++
	r.written = now
	return r.unanswered >= silentDatagrams && now.Sub(r.since) >= silentTime && r.try(now)
}

// sentTunnelled notes a datagram sent through the tunnel, and reports whether a
// copy should test UDP.
func (r *route) sentTunnelled(now time.Time) bool {
	r.written = now
	return r.try(now)
}

// answered notes that UDP works.
func (r *route) answered() { *r = route{written: r.written} }

func (r *route) try(now time.Time) bool {
	if now.Before(r.nextTry) {
		return false
	}
	r.backoff = min(max(2*r.backoff, minBackoff), maxBackoff)
	r.nextTry = now.Add(r.backoff)
	return true
}
