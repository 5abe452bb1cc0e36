package journal

import "lanternpost/internal/lab/history"

// Service is a service's journal, folded. It covers the inbox's present disk.
type Service struct {
	Views map[history.StreamID]*history.ServiceView
	// Cursor is that of the last message read.
	Cursor    uint64
	DisksLost uint64
}

// NewService returns the fold of an empty journal.
func NewService() *Service { return &Service{Views: map[history.StreamID]*history.ServiceView{}} }

// Apply folds in one event.
func (s *Service) Apply(e Event) {
	if e.Kind == DiskLost {
		*s = *NewService()
		s.DisksLost = e.Value
		return
	}
	view := s.Views[e.Stream]
	if view == nil {
		view = &history.ServiceView{}
		s.Views[e.Stream] = view
	}
	switch e.Kind {
	case Read:
		view.Stored.Append(e.Number)
		s.Cursor = e.Value
	case Replied:
		view.Replied.Append(e.Number)
	case Corrupt:
		view.Corrupt++
	}
}
