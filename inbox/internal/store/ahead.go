package store

import (
	"context"
	"time"

	"lanternpost/internal/base/kv"
)

const (
	// A commit of aheadRows takes long enough to write that the next is worth starting on another core.
	aheadRows = 1024
	// With aheadRoom free on the disk, it does not matter that the next has only an estimate of that.
	aheadRoom = 256 << 20
	// aheadPause lets operations gather, since waking for each costs more than applying it.
	aheadPause = time.Millisecond
)

// ahead is a group whose rules run while the commit before it is being written. It is only ever a head
// start: unless that commit succeeds and no other comes between, its operations are run again.
type ahead struct {
	follows *snapshot     // of that commit
	ended   chan struct{} // closed once that has succeeded or failed
	ready   chan struct{} // closed once the rest is the lane's
	group   []*operation
	t       *txn
}

// runAhead starts on the group that follows a finished transaction, or returns nil. It takes over that
// transaction and the lane's turn, and gives both up after ended is closed.
func (l *lane) runAhead(earlier *txn) *ahead {
	db, can := l.db.(kv.Peeker)
	if !can || !l.unbroken || len(earlier.writes) < aheadRows || earlier.room < aheadRoom || earlier.reading != nil {
		return nil
	}
	a := &ahead{follows: earlier.snapshot, ended: make(chan struct{}), ready: make(chan struct{})}
	go func() {
		read := &snapshot{ctx: l.ctx, from: overlay{db.Cached(), earlier, a.ended}}
		a.t = l.begin(read, earlier.room, len(earlier.writes))
		a.t.admittedBefore = earlier.admitted
		l.readClock(a.t)
		a.applyArrivals(l.groups)
		earlier.recycle()
		<-l.turn
		close(a.ready)
	}()
	return a
}

func (a *ahead) applyArrivals(groups grouper) {
	for {
		applied := len(a.group)
		a.group = groups.fill(a.group)
		a.t.apply(a.group[applied:])
		select {
		case <-a.ended:
			return
		case <-time.After(aheadPause):
		}
	}
}

// pipeline is what the lane's loop carries from commit to commit. Either may be nil.
type pipeline struct{ current, next *ahead }

// pass moves on to the next commit.
func (p *pipeline) pass() {
	if p.current, p.next = p.next, nil; p.current != nil {
		<-p.current.ready
	}
}

// begun returns the first operations of the current group.
func (p *pipeline) begun() []*operation {
	if p.current == nil {
		return nil
	}
	return p.current.group
}

// resume returns their transaction, now within the database's own, or nil if it no longer holds. It does so only once.
func (p *pipeline) resume(lastWriter, read *snapshot, room int64) *txn {
	if p == nil || p.current == nil {
		return nil
	}
	a := p.current
	t := a.t
	if a.t = nil; t == nil || a.follows != lastWriter || t.err != nil || t.short || room < aheadRoom {
		return nil
	}
	t.snapshot, t.room = read, room-max(0, t.Bytes-t.sumBefore.Bytes)
	return t
}

// overlay reads a database as it will be once a commit that is under way has succeeded.
type overlay struct {
	db      kv.Reader
	earlier *txn
	ended   <-chan struct{}
}

func (o overlay) Get(ctx context.Context, keys ...key) ([][]byte, error) {
	for _, k := range keys {
		if at, written := o.earlier.written[string(k)]; written && len(keys) == 1 && k[0] != tablePiece { // whose memory is used again
			return [][]byte{o.earlier.writes[at].Value}, nil
		} else if written {
			<-o.ended
		}
	}
	return o.db.Get(ctx, keys...)
}

func (o overlay) Scan(ctx context.Context, from, to key, limit int) ([]kv.Pair, error) {
	for _, pair := range o.earlier.writes {
		if string(from) <= string(pair.Key) && string(pair.Key) < string(to) {
			<-o.ended
			break
		}
	}
	return o.db.Scan(ctx, from, to, limit)
}
