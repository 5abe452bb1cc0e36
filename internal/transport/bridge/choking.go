package bridge

import (
	"time"

	"lanternpost/internal/transport/tunnel"
)

const (
	// A watch grows longer while every bridge seems to choke, since the cause is then the user's own line.
	firstWatch, longestWatch = 4 * time.Second, 15 * time.Minute
	// chokedRate, in bytes a second, is less than two full packets.
	chokedRate = 2000
)

// watch is what the links that are answered have reported of a connection for a while.
type watch struct {
	began                     time.Time
	received, lost, delivered uint64
	limited                   time.Duration
}

// chokes reports, once in each length of time, that almost nothing has passed although either end had more to send.
func (w *watch) chokes(report tunnel.Report, length time.Duration) bool {
	if report.Silence > 0 { // that may be the entry's fault
		return false
	} else if w.began.IsZero() {
		w.began = time.Now()
	}
	w.received, w.lost = w.received+report.Received, w.lost+report.Lost+report.Missed
	w.delivered, w.limited = w.delivered+report.Delivered, w.limited+report.Limited
	lasted := time.Since(w.began)
	if lasted < length {
		return false
	}
	const tooFewToTell = 8
	ended := *w
	*w = watch{}
	return float64(ended.delivered) < chokedRate*length.Seconds() && (ended.limited >= lasted/2 || ended.lost > max(ended.received, tooFewToTell))
}

// leaveIfChoked looks for another bridge if c's passes only small packets, which keep its links from falling silent. It needs mu.
func (s *Socket) leaveIfChoked(c *connection, report tunnel.Report) {
	if c == nil || s.search != nil || len(s.ways) == 1 {
		return
	}
	if c.choked = c.watch.chokes(report, doubled(firstWatch, s.chokes/len(s.ways), longestWatch)); c.choked {
		s.chokes, s.next = s.chokes+1, (c.way+1)%len(s.ways)
		s.beginSearch()
	}
}
