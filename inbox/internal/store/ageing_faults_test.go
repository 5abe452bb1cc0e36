package store

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func TestTimeWithoutARetentionIsNotTakenForTimeSpentOff(t *testing.T) {
	m := newMachine(t, 2*aDay)
	m.retention = math.MaxInt64
	m.stopFor(0)
	s := m.newMessage(1)
	m.run(30 * aDay)
	m.retention = 2 * aDay
	if m.offFor(time.Minute); m.holds(s) {
		t.Error("a message is late")
	}
}

func TestAClockThatLeaptWithoutARetentionDeletesNothingEarlyOnceOneIsSet(t *testing.T) {
	for _, atFirst := range []time.Duration{2 * aDay, math.MaxInt64} {
		m := newMachine(t, atFirst)
		s := m.newMessage(1)
		m.wrongBy.Store(int64(365 * aDay))
		m.run(0)
		m.retention = math.MaxInt64
		m.stopFor(0)
		m.run(aDay)
		m.retention = 2 * aDay
		m.stopFor(0)
		if m.run(aDay - time.Minute); !m.holds(s) {
			t.Errorf("after a first retention of %v, a message went early", atFirst)
		}
		if m.run(2 * time.Minute); m.holds(s) {
			t.Errorf("after a first retention of %v, a message is late", atFirst)
		}
	}
}

func TestADamagedReadingOfTheClockDelaysTheRetentionOnce(t *testing.T) {
	dir := t.TempDir()
	m := &machine{process: process{t: t}, db: openFolder(dir), retention: aDay, boot: randomID()}
	m.start()
	t.Cleanup(func() { m.Close() })
	s := m.newMessage(1)
	testkit.Must(0, m.db.Reclaim(t.Context()))
	testkit.Must(0, m.Close())
	middle := m.boot[4:12] // compression can join its ends to what is beside them
	table := slices.DeleteFunc(holders(dir, middle), func(path string) bool { return filepath.Ext(path) != ".sst" })[0]
	content := testkit.Must(os.ReadFile(table))
	content[bytes.Index(content, middle)] ^= 1
	testkit.Must(0, os.WriteFile(table, content, 0o600))

	m.db = openFolder(dir)
	m.wrongBy.Store(int64(365 * aDay))
	m.Store = testkit.Must(Open(t.Context(), []kv.DB{m.db}, m.Options))
	for _, step := range []time.Duration{0, aDay - time.Minute, 2 * time.Minute} {
		m.passed.Add(int64(step))
		_, _ = m.Sweep(t.Context()) // which may tell of the damage
		if held := m.holds(s); held != (m.passed.Load() < int64(aDay)) {
			t.Errorf("a message of %v is held: %t", time.Duration(m.passed.Load()), held)
		}
	}
}
