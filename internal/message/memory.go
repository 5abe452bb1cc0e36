package message

import "sync"

// Memory is what a stream that is opened again and again within one process knows beyond its state. The zero value is empty.
type Memory struct {
	tried sync.Map // see Stream.tried

	mu      sync.Mutex
	replies map[Hash]bool // each that Receive has given, and whether its file is downloaded
}

// note does nothing to a nil Memory, and neither does what follows.
func (m *Memory) note(reply Hash, downloaded bool) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.replies == nil {
		m.replies = map[Hash]bool{}
	}
	m.replies[reply] = downloaded
}

func (m *Memory) forget(reply Hash) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.replies, reply)
}

// review makes a repeat of any reply that was given before, however long ago.
func (m *Memory) review(next arrival) arrival {
	if m == nil {
		return next
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	downloaded, had := m.replies[next.Hash]
	next.repeat, next.downloaded = next.repeat || had, next.downloaded || downloaded && next.File != nil
	return next
}

// mayGetRepeats is called with the lock held.
func (s *Stream) mayGetRepeats() bool {
	return s.state.mayRepeat() || s.route.Memory != nil && s.state.Losses > 0
}
