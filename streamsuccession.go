package lanternpost

import (
	"sync"

	"lanternpost/internal/message/sourceside"
)

// latestStreams has the last Stream that was started for each ID, until it is closed.
type latestStreams struct{ byID sync.Map }

// start opens a stream, to which one that has ended under the same ID gives way. forget follows its Close.
func (l *latestStreams) start(state sourceside.State, open func(sourceside.State) *sourceside.Stream) (_ *sourceside.Stream, forget func()) {
	id := state.ID()
	if earlier, found := l.byID.Load(id); found {
		state = earlier.(*sourceside.Stream).GiveWay(state)
	}
	stream := open(state)
	l.byID.Store(id, stream)
	return stream, func() { l.byID.CompareAndDelete(id, stream) }
}
