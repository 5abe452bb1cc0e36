package store

import (
	"time"

	"lanternpost/internal/message"
)

// drain adds to group what waits in queue, up to a commit's share of it.
func drain(group []*operation, queue chan *operation) []*operation {
	for bytes := 0; len(queue) > 0 && bytes < groupBytes && len(group) < maxGroup; bytes += group[len(group)-1].bytes {
		group = append(group, <-queue)
	}
	return group
}

// grouper decides which operations share a commit. It belongs to the commit loop.
type grouper struct {
	urgent, small, bulk chan *operation // urgent holds the small ones that are not a source's

	gathering  <-chan time.Time // until it fires, only urgent operations are taken
	lastSource message.StreamID
	lastAt     time.Time
}

func newGrouper() grouper {
	queue := func() chan *operation { return make(chan *operation, maxGroup) }
	return grouper{urgent: queue(), small: queue(), bulk: queue()}
}

func (g *grouper) queueFor(op *operation) chan *operation {
	if op.bytes > bulkSize {
		return g.bulk
	} else if op.source != (message.StreamID{}) {
		return g.small
	}
	return g.urgent
}

// next waits for a group, which may be empty.
func (g *grouper) next(stop <-chan struct{}) (group []*operation) {
	small, bulk := g.small, g.bulk
	if g.gathering != nil {
		small, bulk = nil, nil
	}
	select {
	case op := <-g.urgent:
		group = append(group, op)
	case op := <-small:
		group = append(group, op)
	case op := <-bulk:
		group = append(group, op)
	case <-g.gathering:
		g.gathering = nil
	case <-stop:
		return nil
	}
	group = drain(group, g.urgent)
	if g.gathering == nil {
		group = drain(drain(group, g.small), g.bulk)
		g.plan(group, time.Now())
	}
	return group
}

// plan makes the next group wait if several sources are writing, and this one is small.
func (g *grouper) plan(group []*operation, now time.Time) {
	crowd, bytes := false, 0
	for _, op := range group {
		bytes += op.bytes
		if op.source != (message.StreamID{}) {
			crowd = crowd || op.source != g.lastSource && now.Sub(g.lastAt) < 2*gatherFor
			g.lastSource, g.lastAt = op.source, now
		}
	}
	if crowd && bytes < groupBytes/4 {
		g.gathering = time.After(gatherFor)
	}
}
