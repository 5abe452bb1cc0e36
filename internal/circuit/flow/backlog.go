package flow

import (
	"time"

	"lanternpost/internal/base/clock"
)

// On a slow line a first window is a backlog of most of a minute. Reports cannot tell of that, since their delays
// wrap round at half a minute. They would show a quick path, and the window would grow, and queued cells be sent again.
// So beyond longestReported the sender times its cells itself.
const longestReported = 16 * time.Second

// timeBacklog takes an acknowledgement of n more cells, before they are removed.
func (s *Stream) timeBacklog(now clock.Time, a *ack, n int) {
	snd, ls := &s.send, &s.legs
	var longest time.Duration
	end := n
	if a.held > 0 {
		end += sackCells
	}
	for i := range min(snd.sent, end) {
		seg := snd.segments.At(i)
		isNew := (i < n || a.cached(i-n)) && (i >= sackCells || !snd.peer.cached(i))
		// An earlier copy may be what has arrived, so a repeat can only show that the way is long.
		if wait := now - seg.sentAt; isNew && seg.queues && (seg.tries == 1 || wait > longestReported) {
			longest = max(longest, wait)
		}
	}
	switch {
	case n >= snd.sent:
		ls.backlogged = false
	case longest > 0:
		if ls.backlogged = longest > longestReported; ls.backlogged {
			ls.queue, ls.roundTrip, ls.slowest, ls.lastSlowest = longest, longest, longest, longest
			snd.window.cells, ls.bulkQueue, ls.drainedAt = minWindow, longest, now
		}
	case n > 0 && now-ls.drainedAt > ls.slowest: // only repeats arrive, so the rest were dropped, and their repair needs the reports
		ls.backlogged = false
	}
}
