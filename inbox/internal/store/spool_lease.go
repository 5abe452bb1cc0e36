package store

import (
	"context"
	"time"

	"lanternpost/inbox/internal/pause"
	"lanternpost/internal/message"
)

// Nothing ties a file reply without a key, or the copy of a file that is sent on, to its retry. So the process that takes a file in renews its spool, and a sweep erases one whose process has gone.
const (
	spoolLease    = 10 * time.Second
	renewInterval = 2 * time.Second
)

func (r spoolRecord) hasLapsed(now time.Time) bool {
	return r.Renewed != 0 && now.Sub(time.UnixMilli(r.Renewed)) > spoolLease
}

// keepSpoolIn renews a spool until stop is called. A lone store needs no lease, since it discards all spools as it opens.
func (store *Store) keepSpoolIn(shard int, id message.StreamID, body BodyID) (stop func()) {
	ctx, stop := context.WithCancel(context.Background()) // not the caller's, whose connection is being read
	if store.replicas != nil || !store.shards[shard].private {
		go func() {
			for pause.For(ctx, renewInterval) {
				_ = store.do(ctx, shard, &renewCall{discardCall{stream: id, body: body}}) // else the next may
			}
		}()
	}
	return stop
}

// renewCall names a spool as discardCall does.
type renewCall struct{ discardCall }

func (r *renewCall) on(ctx context.Context, s *shard) error {
	body := r.body
	return s.update(ctx, r.stream, operation{chat: true, harmless: true}, func(t *txn, stream *stream) error {
		record, found := load[spoolRecord](t, spoolKey(stream.alias, body))
		if found && apart(t.earliest, record.Renewed) >= renewInterval/2 { // a repeat of the call writes nothing
			record.Renewed = t.leaseStart()
			t.save(spoolKey(stream.alias, body), &record)
		}
		return nil
	})
}

func (t *txn) leaseStart() int64 {
	if t.private {
		return 0
	}
	return t.earliest.UnixMilli()
}

// discardUnlessAlive gives a source's spool one lease, which its next sign of life lifts. Repeated deletions would otherwise keep a slow text from ever ending.
func (t *txn) discardUnlessAlive(s *stream, body BodyID) {
	record, _ := load[spoolRecord](t, spoolKey(s.alias, body))
	if record.Renewed = record.Active; record.hasLapsed(t.now) {
		t.discard(s, body)
	} else {
		t.save(spoolKey(s.alias, body), &record)
	}
}

func (r *spoolRecord) showLife(now time.Time) {
	if r.Active = now.UnixMilli(); !r.Reply {
		r.Renewed = 0
	}
}
