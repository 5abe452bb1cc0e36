package inbox

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

// A read may take a whole commit, so a busy recipient keeps up only if it gets more than a piece from each.
const (
	// A session reads fewestReplies at once, or four times as many as its last read found. So thousands of
	// sessions can wait for the store together. Beyond manyReplies its pages only double, up to about pageBytes.
	fewestReplies, manyReplies, mostReplies = 2, 128, 512
	pageBytes                               = 4 * message.ChunkSize
	// replyMemory is the most that reading one can take.
	replyMemory = store.InlineSize + frameCost
	// pagePatience is how long the rest of a page waits for a source. It is then dropped, and read again in its turn.
	pagePatience = 50 * time.Millisecond
)

// pageAfter returns how many replies to read after some that the source took at once.
func pageAfter(replies []store.Reply) int {
	count := len(replies)
	return min(max(min(4*count, manyReplies), 2*count), count*pageBytes/max(1, memoryOf(replies)))
}

func memoryOf(replies []store.Reply) (size int) {
	for _, reply := range replies {
		size += len(reply.Body) + frameCost
	}
	return size
}

// withinPiece returns the first replies that a connection may hold while it waits for its source.
func withinPiece(replies []store.Reply) []store.Reply {
	size := 0
	for i := range replies {
		if size += memoryOf(replies[i : i+1]); size > message.ChunkSize {
			return replies[:i]
		}
	}
	return replies
}

// restOfPage is the replies beyond the piece that is being written. Their memory is a pool's. A nil one is empty.
type restOfPage struct {
	pool  *semaphore.Weighted
	timer *time.Timer

	mu       sync.Mutex
	replies  []store.Reply
	borrowed int64
}

// splitPage takes over a page and its memory, and gives back all that the rest does not need.
func splitPage(replies []store.Reply, pool *semaphore.Weighted, borrowed int64) (first []store.Reply, _ *restOfPage) {
	if len(withinPiece(replies)) == len(replies) {
		pool.Release(borrowed)
		return replies, nil
	}
	rest := &restOfPage{pool: pool, replies: replies, borrowed: borrowed}
	first = rest.nextPiece()
	rest.timer = time.AfterFunc(pagePatience, func() { rest.take(false) })
	return first, rest
}

func (r *restOfPage) nextPiece() []store.Reply { return r.take(true) }

// drop frees what is left.
func (r *restOfPage) drop() {
	if r != nil {
		r.timer.Stop()
		r.take(false)
	}
}

// take removes a piece, or else all.
func (r *restOfPage) take(onePiece bool) (piece []store.Reply) {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	gone := len(r.replies)
	if onePiece {
		piece = slices.Clone(withinPiece(r.replies))
		gone = len(piece)
	}
	clear(r.replies[:gone])
	r.replies = r.replies[gone:]
	spare := max(0, r.borrowed-int64(memoryOf(r.replies)))
	r.pool.Release(spare)
	r.borrowed -= spare
	return piece
}
