package store

import (
	"time"

	"lanternpost/internal/message"
)

// longestIdle is the longest that an unused stream lasts.
const longestIdle = message.Lifetime + (expiryPeriod+1)*24*time.Hour

// idlingKey has the ageing by which streams expire. It is the retention's, but doubts each jump for longestIdle.
func idlingKey() key { return append(in(tableAgeing), 'e') }

// expired reports whether a stream's expiry has come, by time that has really passed, or the store has forgotten it.
func (t *txn) expired(s *stream) bool {
	expiry := s.Expiry.Start()
	return !s.exists() || !t.earliest.Before(expiry) && !t.now.Add(-t.savedAgeing(idlingKey()).doubted()).Before(expiry)
}
