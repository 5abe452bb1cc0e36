package store

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func (m *machine) takeStep(step time.Duration) {
	m.step = step
	m.stopFor(0)
}

func (m *machine) replyTo(s *source) {
	testkit.Must(m.Reply(m.t.Context(), Draft{Stream: s.id, Body: []byte("answer"), Key: "key"}))
}

func (m *machine) holdsReply(s *source) bool {
	return !testkit.Must(m.Replies(m.t.Context(), s.id, 0, 1))[0].Withdrawn
}

// beginUpload leaves an upload without its only chunk.
func (m *machine) beginUpload(s *source) {
	testkit.Must(m.Append(m.t.Context(), Batch{Stream: s.id, Attachment: randomID(), Messages: chained(message.Position{}, message.Encode(nil, int64(9)))}))
}

func (m *machine) rows(table byte) int {
	rows, _ := m.db.(*memory).size(table)
	return rows
}

// wantNoTimeNear fails if a key or a value holds a time within a minute of one, in any usual unit.
func (m *machine) wantNoTimeNear(at time.Time) {
	m.t.Helper()
	for k, value := range m.db.(*memory).copy() {
		row := append([]byte(k), value...)
		for i := 0; i+8 <= len(row); i++ {
			n := int64(binary.BigEndian.Uint64(row[i:]))
			for _, stored := range []time.Time{time.UnixMilli(n), time.UnixMicro(n), time.Unix(0, n), time.UnixMilli(n & (1<<48 - 1))} {
				if stored.Sub(at).Abs() < time.Minute {
					m.t.Errorf("a row of table %c has the time %v", k[0], stored)
				}
			}
		}
	}
}

// converse stores one of everything, and enough messages that some are in the index.
func (m *machine) converse() *source {
	s := newSource(1)
	m.send(s, repeated(2*inRecord, "text")...)
	m.attach(s, randomID(), []byte("file"))
	m.replyTo(s)
	m.beginUpload(s)
	return s
}

func (m *machine) wantTimes(s *source, want time.Time) {
	m.t.Helper()
	times := []time.Time{
		testkit.Must(m.Replies(m.t.Context(), s.id, 0, 1))[0].Time,
		testkit.Must(m.Streams(m.t.Context(), message.StreamID{}, 1))[0].Active,
	}
	for _, entry := range testkit.Must(m.ReadStream(m.t.Context(), s.id, Ref{}, 100)) {
		times = append(times, entry.Time)
	}
	for _, got := range times {
		if !got.Equal(want) {
			m.t.Errorf("got the time %v, want %v", got, want)
		}
	}
}

func TestNoRowDatesAnythingMoreFinelyThanItsStep(t *testing.T) {
	m := newMachine(t, math.MaxInt64)
	m.takeStep(10 * time.Minute)
	began := m.Now()
	m.run(4*time.Minute + 123*time.Millisecond)
	s, at := m.converse(), m.Now()
	testkit.Must(m.Append(t.Context(), Batch{Stream: newSource(2).id, Messages: []Incoming{
		{Position: message.Position{Number: 1}, Body: make([]byte, message.ChunkSize), Of: NewBodyID(), Size: 2 * message.ChunkSize},
	}}))
	m.run(8 * time.Minute)
	if m.rows(tableUpload) != 1 || m.rows(tableSpool) != 1 {
		t.Fatal("a transfer has been given up")
	}
	m.wantTimes(s, began)
	m.wantNoTimeNear(at)
}

func TestAnUpgradeRoundsOldTimesAndDeletesOldRows(t *testing.T) {
	m := newMachine(t, aDay)
	began := m.Now()
	m.run(4 * time.Minute)
	s, at := m.converse(), m.Now()
	m.send(newSource(2), repeated(walkStep, "more than a page")...)
	testkit.Must(0, m.Close())
	db := m.db.(*memory)
	db.changeHeader(func(h *header) { h.Version = 5 })
	for _, k := range []key{in(tableOldTerms).number(uint64(at.UnixMicro())), in(tableOldCopy), in(tableOldTrims).number(uint64(at.UnixMicro()))} {
		db.rows[string(k)] = []byte{1}
	}
	m.step = 10 * time.Minute
	m.passed.Add(int64(8 * time.Minute))
	m.start()
	m.run(time.Minute) // in which the store's clock makes up for the stop
	m.run(m.step)      // it is saved as a step begins
	m.wantTimes(s, began)
	m.wantNoTimeNear(at)
	if rows, _ := db.size(tableOldTerms, tableOldCopy, tableOldTrims, tableUntidy); rows > 0 {
		t.Errorf("%d old rows are left", rows)
	}
	if version := db.copy()[string(in(tableHeader))][0]; version != formatVersion {
		t.Errorf("the store has format %d, so an older process would go on using it", version)
	}
	if m.run(at.Add(aDay - time.Second).Sub(m.Now())); !m.holds(s) || !m.holdsReply(s) {
		t.Error("something went early")
	}
}

// The step changes at some starts. Each thing goes once the end of its own step is as old as the retention.
func TestNoRoundingDeletesEarly(t *testing.T) {
	t.Parallel()
	const retention = 6 * time.Hour
	for seed := range uint64(10) {
		random, m := rand.New(rand.NewPCG(seed, 0)), newMachine(t, retention)
		saved, allOver := map[*source]time.Time{}, map[*source]time.Time{}
		var lastEnd time.Time
		for number := range 80 {
			if random.IntN(5) == 0 {
				m.takeStep([]time.Duration{time.Second, 7 * time.Minute, time.Hour, 5 * time.Hour}[random.IntN(4)])
			}
			s := m.newMessage(number)
			m.replyTo(s)
			if end := m.Now().Truncate(m.step).Add(m.step); end.After(lastEnd) { // an earlier message holds later ones back
				lastEnd = end
			}
			saved[s], allOver[s] = m.Now(), lastEnd
			m.run(time.Duration(random.Int64N(int64(time.Hour))))
			for s, at := range saved {
				message, reply := m.holds(s), m.holdsReply(s)
				if age := m.Now().Sub(at); age < retention && (!message || !reply) || m.Now().Sub(allOver[s]) > retention+time.Second && (message || reply) {
					t.Fatalf("seed %d: after %v the message is held: %t, and the reply: %t", seed, age, message, reply)
				}
			}
		}
	}
}

func TestAnUnfinishedUploadLastsItsWeekUnderAClockThatIsAhead(t *testing.T) {
	m := newMachine(t, math.MaxInt64)
	m.takeStep(time.Hour)
	m.run(time.Minute)
	m.beginUpload(newSource(1))
	m.wrongBy.Store(int64(365 * aDay))
	for range maxUploadPause / time.Hour {
		m.run(time.Hour - time.Second)
	}
	if m.rows(tableUpload) != 1 {
		t.Error("the upload was given up early")
	}
	if m.run(2 * time.Hour); m.rows(tableUpload) != 0 {
		t.Error("the upload is still there")
	}
}

// countsWrites is a database that counts the commits which change it.
type countsWrites struct {
	kv.DB
	commits atomic.Int64
}

func (c *countsWrites) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	return c.DB.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		changes, err := change(tx)
		c.commits.Add(int64(min(1, len(changes.Writes))))
		return changes, err
	})
}

// The store's files keep the order of all writes.
func TestSweepsDoNotDateTheWritesBetweenThem(t *testing.T) {
	db := &countsWrites{DB: openFolder(t.TempDir())}
	m := &machine{process: process{t: t}, db: db, retention: aDay, step: 10 * time.Minute}
	m.start()
	t.Cleanup(func() { m.Close() })
	m.newMessage(1)
	for sweep := 1; sweep <= 180; sweep++ {
		before := db.commits.Load()
		if m.run(10 * time.Second); db.commits.Load() > before != (sweep%60 == 0) {
			t.Fatalf("the sweep after %d0 s made %d commits", sweep, db.commits.Load()-before)
		}
	}
}
