package client

import (
	"encoding/json"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/testkit"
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
		g := testkit.Must(p.entry(doc, keys.ID{}))
		work(g)
		saved = g.savedGuard
		return nil
	}))
	p.save()
	return saved
}

func TestProcessesThatShareAFileShareTwoEntries(t *testing.T) {
	doc, file := manyEntries(time.Now()), filepath.Join(t.TempDir(), "entry")
	var running sync.WaitGroup
	for range 4 {
		p := startProcess(t, doc, file)
		running.Go(func() {
			p.withEntry(t, func(*guard) {})
		})
	}
	running.Wait()
	if state := testkit.Must(readState(file)); len(state.Entries) != usualGuards {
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
	if Expired(file, doc.Start) || !Expired(file, kept.Until.Add(2*guardLife)) {
		t.Error("the file should matter for as long as its entries do")
	}
}

// The file has an entry that was left for its score, the one that replaced it, and an untried draw.
func TestFileOfTheSecondVersionKeepsItsEntryAndShunsTheOneThatItLeft(t *testing.T) {
	file := filepath.Join(t.TempDir(), "entry")
	testkit.Must(0, os.WriteFile(file, testkit.Must(os.ReadFile("testdata/entry-v2")), 0o600))
	old := testkit.Must(readState(file))
	left, kept := old.Entries[0], old.Entries[1]
	doc := manyEntries(kept.Until.Add(-30 * 24 * time.Hour))
	doc.Relays[0].ID, doc.Relays[0].EndWeight, doc.Relays[1].ID = left.ID, 1_000_000, kept.ID
	doc.Relays[1].CapacityKbit = kept.FloorKbit
	consensus.SortRelays(doc.Relays)
	got := startProcess(t, doc, file).withEntry(t, func(*guard) {})
	now := testkit.Must(readState(file))
	if got != kept || now.Version != stateVersion || len(now.Entries) != 3 || now.Entries[0] != left || now.Redraws != old.Redraws {
		t.Errorf("the entry is %+v, and the file has %+v", got, now)
	}
}

func TestAnEarlierReleasesEntriesForRestrictedNetworksAreDropped(t *testing.T) {
	saved := savedState{Version: 2, Entries: []savedGuard{{ID: keys.Generate().ID()}, {ID: keys.Generate().ID(), Restricted: true}}}
	if got := testkit.Must(parseState(testkit.Must(json.Marshal(saved)))); !slices.Equal(got.Entries, saved.Entries[:1]) {
		t.Errorf("the entries are %+v", got.Entries)
	}
}
