package messages

import (
	"lanternpost/lab/history"
	"lanternpost/lab/journal"
)

// Readings is a service's journal, folded. It covers the inbox's present disk.
type Readings struct {
	Views map[history.StreamID]*history.ServiceView
	// Place is that of the last message read.
	Place     uint64
	DisksLost uint64
}

// NewReadings returns the fold of an empty journal.
func NewReadings() *Readings { return &Readings{Views: map[history.StreamID]*history.ServiceView{}} }

// Apply folds in one event.
func (s *Readings) Apply(e journal.Event) {
	if e.Kind == journal.DiskLost {
		*s = *NewReadings()
		s.DisksLost = e.Number
		return
	}
	view := s.Views[e.Tag.Stream]
	if view == nil {
		view = &history.ServiceView{}
		s.Views[e.Tag.Stream] = view
	}
	switch e.Kind {
	case journal.Read:
		view.Stored.Append(e.Tag.Number)
		s.Place = e.Place
	case journal.Posted:
		view.Replied.Append(e.Tag.Reply)
	case journal.Corrupt:
		view.Corrupt++
	}
}
