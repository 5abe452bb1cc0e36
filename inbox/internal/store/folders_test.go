package store

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
)

// dumped is a database that can tell when it has been loaded.
type dumped struct {
	*memory
	loads int
}

func (d *dumped) CopyName(context.Context) (string, error) { return fmt.Sprint(d.loads), nil }

func (d *dumped) dump() (load func()) {
	rows := d.copy()
	return func() { d.rows, d.loads = maps.Clone(rows), d.loads+1 }
}

// twoFolders is an inbox on two databases. The service's process has one folder, and a spare process another.
type twoFolders struct {
	t              *testing.T
	dbs            [2]*dumped
	dir            string
	now            time.Time
	service, spare process
	absent         bool // the spare process learns nothing of the others' terms
}

func newTwoFolders(t *testing.T) *twoFolders {
	f := &twoFolders{t: t, dbs: [2]*dumped{{memory: newMemory()}, {memory: newMemory()}}, dir: t.TempDir(), now: time.Now()}
	f.start()
	return f
}

func (f *twoFolders) start() {
	f.now = f.now.Add(time.Hour)
	dbs := []kv.DB{f.dbs[0], f.dbs[1]}
	f.spare = startWithLedger(f.t, dbs, filepath.Join(f.dir, "spare"), f.now)
	f.service = startWithLedger(f.t, dbs, filepath.Join(f.dir, "service"), f.now.Add(time.Minute))
	if !f.absent {
		testkit.Must(f.spare.Sweep(f.t.Context()))
	}
}

func (f *twoFolders) restart(loads ...func()) {
	testkit.Must(0, f.spare.Close())
	testkit.Must(0, f.service.Close())
	for _, load := range loads {
		load()
	}
	f.start()
}

func TestAProcessThatServesNoReaderKnowsAnOrdinaryRestore(t *testing.T) {
	f := newTwoFolders(t)
	f.service.send(sourceIn(1, 0), []byte("kept"))
	_, cursor := f.service.serve(0)
	load := f.dbs[1].dump()
	f.restart()
	f.service.send(sourceIn(1, 1), []byte("lost"))
	_, cursor = f.service.serve(cursor)
	f.restart(load)
	f.spare.status()
	if texts, _ := f.service.serve(cursor); len(texts) > 0 {
		t.Errorf("the service got %q again", texts)
	}
}

// The spare process serves a reader of its own, but not while one database is an older copy. It may not even run then.
func TestAProcessThatMissedARestoreHidesNoMessage(t *testing.T) {
	for _, absent := range []bool{false, true} {
		f := newTwoFolders(t)
		f.service.send(sourceIn(1, 0), []byte("first"))
		_, cursor := f.service.serve(0)
		older := f.dbs[1].dump()
		f.service.send(sourceIn(1, 1), []byte("hidden"))
		f.service.status()
		f.service.send(sourceIn(0, 0), []byte("last"))
		f.spare.status()
		newest := []func(){f.dbs[0].dump(), f.dbs[1].dump()}
		f.spare.serve(0)
		f.absent = absent
		f.restart(older)
		_, cursor = f.service.serve(cursor)
		f.restart(newest...)
		f.spare.status()
		if !absent && f.spare.status().Restored == 0 {
			t.Error("the spare process takes no notice")
		}
		if texts, _ := f.service.serve(cursor); !slices.Contains(texts, "hidden") {
			t.Errorf("with the spare process absent (%v) the service got %q", absent, texts)
		}
	}
}
