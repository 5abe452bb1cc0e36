package store

import (
	"time"

	"lanternpost/internal/message"
)

// longestIdle is the longest that an unused stream lasts.
const longestIdle = message.Lifetime + (expiryPeriod+1)*24*time.Hour

// expired reports whether a stream's expiry has come, by time that has really passed, or the store has forgotten it.
func (t *txn) expired(s *stream) bool {
	expiry := s.Expiry.Start()
	return !s.exists() || !t.earliest.Before(expiry) && !t.now.Add(-t.savedAgeing(streamsWatchKey()).doubted()).Before(expiry)
}
