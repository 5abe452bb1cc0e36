package store

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
)

// startWithLedger starts a process whose clock stands at a time.
func startWithLedger(t *testing.T, dbs []kv.DB, ledger string, now time.Time) process {
	clocks := Clocks{Now: func() time.Time { return now }, Uptime: SystemClocks().Uptime}
	p := process{t: t, Store: testkit.Must(Open(t.Context(), dbs, Options{Limits: roomy, Logger: slog.New(slog.DiscardHandler), Ledger: ledger, Clocks: clocks}))}
	t.Cleanup(func() { p.Close() })
	return p
}

// serve reads on from a cursor, and goes back when it is told to.
func (p process) serve(after Cursor) (texts []string, last Cursor) {
	texts, last, err := p.readOn(after)
	for lost := new(LostError); errors.As(err, &lost); {
		texts, last, err = p.readOn(lost.Resume)
	}
	return testkit.Must(texts, err), last
}

// One dump is made while a lane's commit is under way and a later one has ended, and another dump afterwards.
func TestAHoleInADumpMakesNoReaderSkip(t *testing.T) {
	for variant := range 5 {
		count, strangerFirst, ownTurn := 1+variant%2, variant == 2, variant > 2
		dbs, ledger, now := memories(count), filepath.Join(t.TempDir(), "ledger"), time.Now()
		p, db := startWithLedger(t, dbs, ledger, now), dbs[0].(*memory)
		slow, quick := sourceIn(0, 0), sourceIn(0, 1)
		p.send(slow)
		p.send(quick, []byte("first"))
		_, cursor := p.serve(0)
		var early map[string][]byte
		for early == nil { // the two may have drawn the same seat
			begun, ended := make(chan struct{}), make(chan struct{})
			db.beforeCommit.Store(new(func(kv.Changes) {
				db.beforeCommit.Store(nil)
				close(begun)
				select {
				case <-ended:
					early = db.copy()
				case <-time.After(time.Second):
				}
			}))
			go func() { <-begun; p.send(quick, repeated(2, "later")...); close(ended) }()
			if ownTurn { // as beside the service's operations, in the lane that also starts each term
				testkit.Must(0, p.shards[0].update(t.Context(), slow.id, operation{}, func(t *txn, s *stream) error {
					t.publish(s, entryRecord{Number: 1, Tail: []byte("hidden")})
					return nil
				}))
			} else {
				p.send(slow, []byte("hidden"))
			}
			if <-ended; early == nil {
				_, cursor = p.serve(cursor)
			}
		}
		late := db.copy()
		for _, step := range []struct {
			dump map[string][]byte
			want bool
		}{{early, false}, {late, true}} {
			testkit.Must(0, p.Close())
			db.rows, now = step.dump, now.Add(time.Hour)
			if strangerFirst && step.want { // whose folder knows nothing of the first dump
				stranger := startWithLedger(t, dbs, "", now.Add(-time.Minute))
				stranger.status()
				testkit.Must(0, stranger.Close())
			}
			p = startWithLedger(t, dbs, ledger, now)
			if step.want && !strangerFirst && p.DeleteStream(t.Context(), slow.id, cursor) == nil {
				t.Errorf("with %d databases a stream was deleted through the cursor that passed its message", count)
			}
			var texts []string
			if texts, cursor = p.serve(cursor); slices.Contains(texts, "hidden") != step.want || !slices.Contains(texts, "later") {
				t.Errorf("with %d databases the reader got %q", count, texts)
			}
		}
	}
}

func TestCopiesThatStartAtOneInstantIssueDifferentCursors(t *testing.T) {
	ledger, now := filepath.Join(t.TempDir(), "ledger"), time.Now()
	var cursor Cursor
	for _, text := range []string{"first", "second"} {
		p := startWithLedger(t, []kv.DB{openFolder(t.TempDir())}, ledger, now)
		p.send(newSource(1), []byte(text))
		var texts []string
		if texts, cursor = p.serve(cursor); !slices.Equal(texts, []string{text}) {
			t.Errorf("the reader got %q, and not %q", texts, text)
		}
	}
}

// absent is a database that may not answer.
type absent struct {
	kv.DB
	down *atomic.Bool
}

func (a absent) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	if a.down.Load() {
		return nil, kv.ErrUnavailable
	}
	return a.DB.Get(ctx, keys...)
}

func (a absent) Update(ctx context.Context, turn kv.Turn, expect [][]byte, change func(kv.Tx) (kv.Changes, error)) error {
	if a.down.Load() {
		return kv.ErrUnavailable
	}
	return a.DB.Update(ctx, turn, expect, change)
}

// The restored database cannot see how far the reader has come, and the clock is behind that.
func TestADatabaseThatStartsAloneMakesNoReaderSkip(t *testing.T) {
	var down atomic.Bool
	restored := newMemory()
	dbs := []kv.DB{absent{newMemory(), &down}, restored}
	p := startOn(t, dbs, roomy)
	p.send(sourceIn(1, 0), []byte("old"))
	_, cursor := p.serve(0)
	backup := restored.copy()
	p = startAt(t, dbs, roomy, 24*time.Hour)
	p.send(sourceIn(0, 0), []byte("ahead"))
	_, cursor = p.serve(cursor)

	restored.rows = backup
	down.Store(true)
	p = startAt(t, dbs, roomy, time.Minute)
	p.send(sourceIn(1, 1), []byte("new"))
	down.Store(false)
	if texts, _ := p.serve(cursor); !slices.Contains(texts, "new") {
		t.Errorf("the reader got %q", texts)
	}
}

// An earlier release kept no record of what it had given, or one that was three numbers shorter.
func TestAnEarlierReleasesCursorStillHolds(t *testing.T) {
	for _, kept := range []bool{false, true} {
		dbs := memories(2)
		p := startOn(t, dbs, roomy)
		p.send(sourceIn(0, 0), []byte("read"))
		p.send(sourceIn(1, 0), []byte("read"))
		_, cursor := p.serve(0)
		p = startAt(t, dbs, roomy, time.Minute)
		p.send(sourceIn(0, 1), []byte("unread"))
		p.send(sourceIn(1, 1), []byte("unread"))
		for _, db := range dbs {
			rows, k := db.(*memory).rows, string(in(tableCopy))
			record := testkit.Must(decode[copyRecord](rows[k]))
			value := encode(&copyRecord{Terms: record.Terms})
			if rows[k] = value[:len(value)-3*8]; !kept {
				delete(rows, k)
			}
		}
		if texts, _, err := startAt(t, dbs, roomy, time.Hour).readOn(cursor); !slices.Equal(texts, []string{"unread", "unread"}) || err != nil {
			t.Errorf("the reader got %q and %v", texts, err)
		}
	}
}
