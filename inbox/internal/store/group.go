package store

import "time"

const (
	maxGroup = 4096 // operations in one commit
	// A commit takes about groupBytes of the service's small operations, as much of the sources',
	// and as much of each kind over bulkSize, since all wait for the one sync.
	groupBytes = 1 << 20
	bulkSize   = 32 << 10
)

// grouper decides which operations share a commit. Each kind has a queue of its own, so that a
// backlog of one holds up no other.
type grouper struct {
	service, sources, bulk chan *operation
	backlogs               chan *operation // of small messages, which would starve among files, and hold up chat
	bytes                  int             // of each kind in a commit
}

func newGrouper(bytes int) grouper {
	queue := func() chan *operation { return make(chan *operation, maxGroup) }
	return grouper{service: queue(), sources: queue(), bulk: queue(), backlogs: queue(), bytes: bytes}
}

func (g grouper) queueFor(op *operation) chan *operation {
	if op.bytes > bulkSize && op.chat {
		return g.backlogs
	} else if op.bytes > bulkSize {
		return g.bulk
	} else if op.fromSource {
		return g.sources
	}
	return g.service
}

// first waits for an operation that may start a commit, which a source's small one may not before a time.
func (g grouper) first(stop <-chan struct{}, sourcesAt time.Time) *operation {
	sources, rested := g.sources, (<-chan time.Time)(nil)
	if wait := time.Until(sourcesAt); wait > 0 {
		sources, rested = nil, time.After(wait)
	}
	for {
		select {
		case op := <-g.service:
			return op
		case op := <-sources:
			return op
		case op := <-g.bulk:
			return op
		case op := <-g.backlogs:
			return op
		case <-rested:
			sources = g.sources
		case <-stop:
			return nil
		}
	}
}

// next waits for a first operation, calls gather if it is not nil, and returns all that then waits,
// up to a commit's share of each kind. It returns nothing once stop is closed.
func (g grouper) next(stop <-chan struct{}, sourcesAt time.Time, gather func()) (group []*operation) {
	first := g.first(stop, sourcesAt)
	if first == nil {
		return nil
	}
	if gather != nil {
		gather()
	}
	group = append(group, first)
	for _, queue := range []chan *operation{g.service, g.bulk, g.backlogs, g.sources} {
		for bytes, most := 0, len(group)+maxGroup; len(queue) > 0 && bytes < g.bytes && len(group) < most; bytes += group[len(group)-1].bytes {
			group = append(group, <-queue)
		}
	}
	return group
}
