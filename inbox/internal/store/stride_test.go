package store

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// distant is a database whose reads and commits take as long as those of slow replicas.
type distant struct {
	*memory
	trip atomic.Int64
}

func (d *distant) await(ctx context.Context) {
	if !kv.IsGlancing(ctx) {
		time.Sleep(time.Duration(d.trip.Load()))
	}
}

func (d *distant) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	d.await(ctx)
	return d.memory.Get(ctx, keys...)
}

func (d *distant) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	d.await(ctx)
	return d.memory.Scan(ctx, from, to, limit)
}

func (d *distant) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	defer d.await(context.Background())
	return d.memory.Update(ctx, change)
}

func TestALateShardAnswersRepeatsInAFewCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 300 * time.Millisecond
		db := &distant{memory: newMemory()}
		p := start(t, db, roomy).asLeader()
		var repeats []Batch
		for i := range 3 {
			s := newSource(i)
			window, file := s.batch(repeated(message.WindowCount, "text")...), uploadOf(message.AttachmentID{1}, make([]byte, message.ChunkSize))
			file.Stream = s.id
			p.show(s, window)
			p.show(s, file)
			repeats = append(repeats, window, file)
		}
		db.trip.Store(int64(trip))
		began := time.Now()
		testkit.Must(0, together(len(repeats), func(i int) error {
			outcome, err := p.Append(t.Context(), repeats[i])
			if outcome.Refusal != 0 {
				return outcome.Refusal
			}
			return err
		}))
		if took := time.Since(began); took > 5*trip {
			t.Errorf("the repeats took %v", took)
		}
		db.trip.Store(0)
	})
}

// sized is a database whose commits take a fixed time, and more for each byte of files.
type sized struct {
	*memory
	fixed, perMB time.Duration
	bulk         atomic.Int64 // in the present commit
}

func (s *sized) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	defer func() { time.Sleep(s.fixed + s.perMB*time.Duration(s.bulk.Swap(0))>>20) }()
	return s.memory.Update(ctx, change)
}

func TestCommitsGrowOnlyWhereThatCostsLittleTime(t *testing.T) {
	const length, piece = time.Minute, 128 << 10
	for name, c := range map[string]struct {
		fixed, perMB time.Duration
		leastMB      float64 // a second
		longestChat  time.Duration
	}{
		"slow replicas": {300 * time.Millisecond, 5 * time.Millisecond, 9, 700 * time.Millisecond},
		"a thin line":   {2 * time.Millisecond, 80 * time.Millisecond, 8, 170 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			db := &sized{memory: newMemory(), fixed: c.fixed, perMB: c.perMB}
			l, began := start(t, db, roomy).asLeader().shards[0].lane, time.Now()
			var carried, late atomic.Int64
			var senders sync.WaitGroup
			for i := range 2 * lateCount {
				senders.Go(func() {
					for time.Since(began) < length {
						testkit.Must(0, l.change(t.Context(), operation{fromSource: true, bytes: piece}, func(*txn) { db.bulk.Add(piece) }))
						carried.Add(piece)
					}
				})
				senders.Go(func() {
					for time.Since(began) < length {
						time.Sleep(time.Duration(100+i) * time.Millisecond)
						asked := time.Now()
						testkit.Must(0, l.change(t.Context(), operation{fromSource: true}, func(*txn) {}))
						if time.Since(asked) > c.longestChat {
							late.Add(1)
						}
					}
				})
			}
			senders.Wait()
			if rate := float64(carried.Load()>>20) / time.Since(began).Seconds(); rate < c.leastMB || late.Load() > 0 {
				t.Errorf("with %s, files moved at %.1f MB a second, and %d messages were late", name, rate, late.Load())
			}
		})
	}
}
