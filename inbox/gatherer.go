package inbox

import (
	"sync"
	"time"
)

// A commit with pieces makes two syncs, which cost as much as receiving half a megabyte. So those pieces that end
// nothing wait until there are gatherBytes from all connections, but for at most gatherTime. See journal/bodies.md.
const (
	gatherBytes = 2 << 20
	gatherTime  = 100 * time.Millisecond
)

// fullBatch is the size from which a batch does not wait for the beat.
const fullBatch = 512 << 10

// gatherer holds back the saving of pieces.
type gatherer struct {
	mu      sync.Mutex
	waiting map[*session]int // bytes
	bytes   int
	timer   *time.Timer
}

func newGatherer() *gatherer {
	g := &gatherer{waiting: map[*session]int{}}
	g.timer = time.AfterFunc(0, g.release)
	return g
}

func (g *gatherer) add(s *session, bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.bytes+bytes >= gatherBytes {
		g.timer.Reset(0)
	} else if g.bytes == 0 {
		g.timer.Reset(gatherTime)
	}
	g.waiting[s], g.bytes = g.waiting[s]+bytes, g.bytes+bytes
}

// remove is for a session that is saving its pieces anyway.
func (g *gatherer) remove(s *session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.bytes -= g.waiting[s]
	delete(g.waiting, s)
}

func (g *gatherer) release() {
	g.mu.Lock()
	waiting := g.waiting
	g.waiting, g.bytes = map[*session]int{}, 0
	g.mu.Unlock()
	for s := range waiting {
		s.mu.Lock()
		if s.gathering {
			s.save()
		}
		s.mu.Unlock()
	}
}

// savePiece is save, for a piece that ends nothing.
func (s *session) savePiece(bytes int, unsaved loan) {
	if s.in.gatherer == nil || s.due || s.batch.First || unsaved.size() >= s.in.readAhead() {
		s.save()
		return
	}
	s.gathering = true
	s.in.gatherer.add(s, bytes)
}

// readAhead is how much a connection reads while its last batch is being saved. A commit that crosses a network must be smaller, or chat waits for it.
func (in *Inbox) readAhead() int64 {
	if in.gatherer == nil {
		return fullBatch
	}
	return gatherBytes
}
