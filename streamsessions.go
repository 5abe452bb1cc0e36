package lanternpost

import (
	"maps"
	"sync"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/message"
)

// keepSession outlasts a path, so that forgetting a session causes no extra draw.
const keepSession = 30 * time.Minute

// streamSessions gives each stream a session of its own, so that streams meet at
// an exit only by chance. Each run of a stream gets the same one.
type streamSessions struct {
	mu      sync.Mutex
	byID    map[message.StreamID]streamSession
	sweptAt time.Time
}

type streamSession struct {
	*client.Session
	dialledAt time.Time
}

func (s *streamSessions) get(user *client.User, id message.StreamID, now time.Time) *client.Session {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.sweptAt) > keepSession {
		s.sweptAt = now
		maps.DeleteFunc(s.byID, func(_ message.StreamID, old streamSession) bool { return now.Sub(old.dialledAt) > keepSession })
	}
	session := s.byID[id].Session
	if session == nil {
		session = user.NewSession()
	}
	if s.byID == nil {
		s.byID = map[message.StreamID]streamSession{}
	}
	s.byID[id] = streamSession{session, now}
	return session
}
