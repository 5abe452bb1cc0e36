package client

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/transport/udp"
)

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

func manyEntries(start time.Time) *consensus.Document {
	doc := &consensus.Document{Start: start, Length: time.Hour}
	for range 50 {
		doc.Relays = append(doc.Relays, consensus.Relay{ID: keys.Generate().ID(), Side: consensus.Entry, EndWeight: 1})
	}
	consensus.SortRelays(doc.Relays)
	return doc
}

// process is one program's use of a user's file.
type process struct{ *User }

func startProcess(t *testing.T, doc *consensus.Document, file string) process {
	c := New(Config{Socket: testkit.Must(udp.Listen(loopback)), Directory: directory.Fixed(doc)})
	t.Cleanup(c.Close)
	return process{testkit.Must(c.NewUser(file))}
}

// withEntry calls work with the user's entry, and saves.
func (p process) withEntry(t *testing.T, work func(*guard)) (saved savedGuard) {
	testkit.Must(0, p.current(t.Context(), func(doc *consensus.Document) error {
		g := testkit.Must(p.entry(doc))
		work(g)
		saved = g.savedGuard
		return nil
	}))
	p.save()
	return saved
}

func TestProcessesThatShareAFileShareOneEntryAndOneCount(t *testing.T) {
	doc, file := manyEntries(time.Now()), filepath.Join(t.TempDir(), "entry")
	var running sync.WaitGroup
	for range 4 {
		p := startProcess(t, doc, file)
		running.Go(func() {
			p.withEntry(t, func(*guard) {})
			p.withEntry(t, func(g *guard) { g.Score.Add(5) })
		})
	}
	running.Wait()
	if state := testkit.Must(readState(file)); len(state.Entries) != 1 || state.Entries[0].Score != path.FirstScore+20 {
		t.Errorf("the file has %+v", state.Entries)
	}
}

func TestRedrawsStaySpentAcrossRuns(t *testing.T) {
	doc, file, allowed := manyEntries(time.Now()), filepath.Join(t.TempDir(), "entry"), 0
	for range 2 * path.RedrawBurst {
		p := startProcess(t, doc, file)
		p.withEntry(t, func(*guard) {
			if p.Redraws.Spend(doc.Start) {
				allowed++
			}
		})
	}
	if allowed != path.RedrawBurst {
		t.Errorf("%d redraws were allowed", allowed)
	}
}

func TestEntryIsLeftForItsScoreOnceInAGuardsLife(t *testing.T) {
	doc, file := manyEntries(time.Now()), filepath.Join(t.TempDir(), "entry")
	// condemn raises the entry's score in one run, and reports what the next run finds.
	condemn := func(after time.Duration) (moved bool, warning error) {
		later := &consensus.Document{Start: doc.Start.Add(after), Length: doc.Length, Relays: doc.Relays}
		p := startProcess(t, later, file)
		old := p.withEntry(t, func(g *guard) {
			g.Score = path.ScoreLimit
			p.rescored(g, 0)
		})
		p = startProcess(t, later, file)
		return p.withEntry(t, func(*guard) {}).ID != old.ID, p.Warning()
	}
	for _, step := range []struct {
		after   time.Duration
		moved   bool
		warning error
	}{{0, true, ErrEntryLeft}, {guardLife / 2, false, ErrEntrySuspect}, {guardLife + time.Hour, true, ErrEntryLeft}} {
		if moved, warning := condemn(step.after); moved != step.moved || !errors.Is(warning, step.warning) {
			t.Errorf("after %v: moved %v, %v", step.after, moved, warning)
		}
	}
}

func TestFileOfTheFirstVersionKeepsItsEntries(t *testing.T) {
	file := filepath.Join(t.TempDir(), "entry")
	testkit.Must(0, os.WriteFile(file, testkit.Must(os.ReadFile("testdata/entry-v1")), 0o600))
	kept := testkit.Must(readState(file)).Entries[0]
	doc := manyEntries(kept.Until.Add(-time.Hour))
	doc.Relays[0].ID = kept.ID
	consensus.SortRelays(doc.Relays)
	for range 2 {
		if got := startProcess(t, doc, file).withEntry(t, func(*guard) {}); got.ID != kept.ID || !got.Until.Equal(kept.Until) {
			t.Errorf("the entry is %+v, and was %+v", got, kept)
		}
	}
	if Expired(file, doc.Start) || !Expired(file, kept.Until.Add(time.Hour)) {
		t.Error("the file should matter for as long as its entry does")
	}
}
