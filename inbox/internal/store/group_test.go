package store

import (
	"slices"
	"testing"
	"time"
)

func TestABacklogOfOneKindHoldsUpNoOther(t *testing.T) {
	g := newGrouper(groupBytes)
	add := func(op operation) *operation {
		g.queueFor(&op) <- &op
		return &op
	}
	for range 20 {
		add(operation{fromSource: true, bytes: groupBytes / 2})
	}
	for range 200 {
		add(operation{bytes: bulkSize})
	}
	var chat *operation
	group := g.next(nil, func() { chat = add(operation{fromSource: true, bytes: 100}) })
	bytes := 0
	for _, op := range group {
		bytes += op.bytes
	}
	if !slices.Contains(group, chat) || bytes > 3*groupBytes {
		t.Errorf("a group of %d bytes has the small message: %v", bytes, slices.Contains(group, chat))
	}
}

func TestBulkGivesWayOnlyWhileChatIsLate(t *testing.T) {
	for waited, wantBulk := range map[time.Duration]int{-time.Hour: 8, 2 * lateAfter: 1} {
		g := newGrouper(groupBytes)
		add := func(count int, op operation) {
			for op.queued = time.Now().Add(-waited); count > 0; count-- {
				g.queueFor(&op) <- new(op)
			}
		}
		add(20, operation{fromSource: true, bytes: groupBytes / 8})
		add(lateCount, operation{fromSource: true, bytes: 100})
		add(2, operation{chat: true, bytes: 4 * bulkSize}) // pages of replies
		if g.next(nil, nil); len(g.bulk) != 20-wantBulk || len(g.sources)+len(g.service)+len(g.backlogs) > 0 {
			t.Errorf("after a wait of %v, a commit leaves %d of bulk and %d of chat", waited, len(g.bulk), len(g.sources)+len(g.service))
		}
	}
}
