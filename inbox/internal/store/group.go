package store

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	maxGroup = 4096 // operations in one commit
	// A commit takes about groupBytes of the service's small operations, as much of the sources',
	// and as much of each kind over bulkSize, since all wait for the one sync.
	groupBytes = 1 << 20
	bulkSize   = 32 << 10
	// However short it is, a message or a reply weighs this much, for the rows that it writes.
	leastMessage, leastReply = 64, 256
	// The store is behind if lateCount small operations have each waited for lateAfter. A commit then takes
	// only one of bulk, so files stop being read, and leave the CPU and the disk to chat.
	lateCount = 64
	lateAfter = 50 * time.Millisecond
)

// grouper decides which operations share a commit. Each kind has a queue of its own, so that a
// backlog of one holds up no other.
type grouper struct {
	service, sources, bulk chan *operation
	backlogs               chan *operation // of small messages, which would starve among files, and hold up chat
	bytes, bulkBytes       int             // of each kind in a commit
	lateAfter              time.Duration
	chatBytes              *atomic.Int64 // the sources' part of the last group
}

func newGrouper(bytes int) grouper {
	queue := func() chan *operation { return make(chan *operation, maxGroup) }
	return grouper{service: queue(), sources: queue(), bulk: queue(), backlogs: queue(), bytes: bytes, bulkBytes: bytes, lateAfter: lateAfter, chatBytes: new(atomic.Int64)}
}

func (g grouper) queueFor(op *operation) chan *operation {
	if op.chat && !op.fromSource || op.greets && op.bytes <= bulkSize {
		return g.service
	} else if op.bytes > bulkSize && op.chat {
		return g.backlogs
	} else if op.bytes > bulkSize {
		return g.bulk
	} else if op.fromSource {
		return g.sources
	}
	return g.service
}

// first waits for an operation.
func (g grouper) first(stop <-chan struct{}) (op *operation) {
	select {
	case op = <-g.service:
	case op = <-g.sources:
	case op = <-g.bulk:
	case op = <-g.backlogs:
	case <-stop:
	}
	return op
}

// next waits for a first operation unless the group has begun, calls gather if it is not nil, and adds
// all that then waits. It returns nothing once stop is closed.
func (g grouper) next(stop <-chan struct{}, gather func(), group ...*operation) []*operation {
	if len(group) == 0 {
		first := g.first(stop)
		if first == nil {
			return nil
		}
		group = append(group, first)
	}
	if gather != nil {
		gather()
	}
	group, chat := g.fill(group), 0
	for _, op := range group {
		if op.fromSource && g.queueFor(op) != g.bulk {
			chat += op.bytes
		}
	}
	g.chatBytes.Store(int64(chat))
	return group
}

// fill adds the operations that wait to a group, up to a commit's share of each kind.
func (g grouper) fill(group []*operation) []*operation {
	group = slices.Grow(group, len(g.service)+len(g.sources))
	for _, queue := range []chan *operation{g.service, g.backlogs, g.sources} {
		group = g.take(group, queue, maxGroup, g.bytes)
	}
	if len(g.bulk) > 0 && g.isLate(group) {
		return g.take(group, g.bulk, 1, g.bulkBytes)
	}
	return g.take(group, g.bulk, maxGroup, g.bulkBytes)
}

func (g grouper) take(group []*operation, queue chan *operation, most, mostBytes int) []*operation {
	for i, count, bytes := 0, 0, 0; len(queue) > 0 && count < most && bytes < mostBytes; i++ {
		if i == len(group) {
			group = append(group, <-queue)
		}
		if g.queueFor(group[i]) == queue {
			count, bytes = count+1, bytes+group[i].bytes
		}
	}
	return group
}

func (g grouper) isLate(group []*operation) bool {
	late, since := 0, time.Now().Add(-g.lateAfter)
	for _, op := range group {
		if op.bytes <= bulkSize && op.queued.Before(since) {
			late++
		}
	}
	return late >= lateCount
}

// chatWaitingSince leaves out files, which wait by design.
func chatWaitingSince(group []*operation) time.Time {
	since := time.Now()
	for _, op := range group {
		if (op.bytes <= bulkSize || op.chat) && !op.queued.IsZero() && op.queued.Before(since) {
			since = op.queued
		}
	}
	return since
}
