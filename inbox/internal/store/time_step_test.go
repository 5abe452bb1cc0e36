package store

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

func TestEachMessageGoesAtItsOwnTimeHoweverTheStepChanges(t *testing.T) {
	steps := []time.Duration{aDay, time.Second, time.Hour, 7 * time.Minute}
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		m, due := newMachine(t, time.Minute<<seed), map[*source]time.Time{}
		for number := range 60 {
			if number%4 == 0 {
				m.step = steps[random.IntN(len(steps))]
				m.stopFor(0)
			}
			due[m.newMessage(number)] = m.Now().Truncate(m.step).Add(m.step + m.retention)
			m.run(time.Duration(random.IntN(40000>>random.IntN(12))) * time.Second)
			for s, at := range due {
				if past := m.Now().Sub(at); m.holds(s) != (past <= 0) {
					t.Fatalf("seed %d: %v after its time, a message is held: %t", seed, past, m.holds(s))
				}
			}
		}
	}
}

// logCounter counts the log's rows that scans return.
type logCounter struct {
	kv.DB
	rows atomic.Int64
}

func (db *logCounter) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	rows, err := db.DB.Scan(ctx, from, to, limit)
	if len(rows) > 0 && rows[0].Key[0] == tableLog {
		db.rows.Add(int64(len(rows)))
	}
	return rows, err
}

func TestSweepsPassOverAStepsMessagesOnlyOnce(t *testing.T) {
	m := newMachine(t, time.Minute)
	db := &logCounter{DB: m.db}
	m.db, m.step = db, aDay
	m.stopFor(0)
	for number := range 50 {
		m.newMessage(number)
	}
	m.run(time.Hour)
	db.rows.Store(0)
	if m.run(time.Minute); db.rows.Load() > 1 {
		t.Errorf("a sweep read %d rows again", db.rows.Load())
	}
}
