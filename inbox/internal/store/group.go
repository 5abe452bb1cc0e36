package store

const (
	maxGroup = 4096 // operations in one commit
	// A commit takes about groupBytes of the service's small operations, as much of the sources',
	// and as much of those over bulkSize, since all wait for the one sync.
	groupBytes = 1 << 20
	bulkSize   = 32 << 10
)

// grouper decides which operations share a commit. Each kind has a queue of its own, so that a
// backlog of one holds up no other.
type grouper struct{ service, sources, bulk chan *operation }

func newGrouper() grouper {
	queue := func() chan *operation { return make(chan *operation, maxGroup) }
	return grouper{service: queue(), sources: queue(), bulk: queue()}
}

func (g grouper) queueFor(op *operation) chan *operation {
	if op.bytes > bulkSize {
		return g.bulk
	} else if op.fromSource {
		return g.sources
	}
	return g.service
}

// next waits for an operation, calls gather if it is not nil, and returns all that then waits,
// up to a commit's share of each kind. It returns nothing once stop is closed.
func (g grouper) next(stop <-chan struct{}, gather func()) (group []*operation) {
	var first *operation
	select {
	case first = <-g.service:
	case first = <-g.sources:
	case first = <-g.bulk:
	case <-stop:
		return nil
	}
	if gather != nil {
		gather()
	}
	group = append(group, first)
	for _, queue := range []chan *operation{g.service, g.bulk, g.sources} {
		for bytes, most := 0, len(group)+maxGroup; len(queue) > 0 && bytes < groupBytes && len(group) < most; bytes += group[len(group)-1].bytes {
			group = append(group, <-queue)
		}
	}
	return group
}
