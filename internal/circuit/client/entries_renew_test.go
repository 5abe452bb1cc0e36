package client

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/testkit"
)

// returningUser starts a new process for each consensus.
type returningUser struct {
	t     *testing.T
	file  string
	first *consensus.Document
}

func newReturningUser(t *testing.T) returningUser {
	return returningUser{t, filepath.Join(t.TempDir(), "entry"), manyEntries(time.Now())}
}

// entryAfter returns the user's entry under a later consensus. That lacks one relay, and may mark every fifth as an heir.
func (u returningUser) entryAfter(d time.Duration, unlisted keys.ID, heirs bool) (entry savedGuard, isHeir bool) {
	doc := &consensus.Document{Start: u.first.Start.Add(d), Length: time.Hour, Relays: slices.Clone(u.first.Relays)}
	for i := 0; heirs && i < len(doc.Relays); i += 5 {
		doc.Relays[i].MarkRoom(100)
	}
	doc.Relays = slices.DeleteFunc(doc.Relays, func(r consensus.Relay) bool { return r.ID == unlisted })
	entry = startProcess(u.t, doc, u.file).withEntry(u.t, func(*guard) {})
	return entry, doc.Lookup(entry.ID).Room() > 0
}

func (u returningUser) second() keys.ID { return testkit.Must(readState(u.file)).Entries[1].ID }

func TestAnHeirReplacesAFirstEntryThatHasBeenUnlistedForADay(t *testing.T) {
	const day = path.EntryAbsence
	for _, heirs := range []bool{true, false} {
		u := newReturningUser(t)
		first, _ := u.entryAfter(0, keys.ID{}, heirs)
		second := u.second()
		for _, step := range []struct {
			after          time.Duration
			unlisted, want keys.ID
		}{{time.Hour, first.ID, second}, {day, keys.ID{}, first.ID}, {2 * day, first.ID, second}, {3*day - time.Hour, first.ID, second}} {
			if got, _ := u.entryAfter(step.after, step.unlisted, heirs); got.ID != step.want {
				t.Fatalf("after %v the user has the wrong entry", step.after)
			}
		}
		next, isHeir := u.entryAfter(3*day, first.ID, heirs)
		if heirs && (!isHeir || !next.Until.Equal(first.Until) || u.second() != second) || !heirs && next.ID != second {
			t.Errorf("with heirs %v, the user went from %+v to %+v", heirs, first, next)
		}
		if got, _ := u.entryAfter(4*day, keys.ID{}, heirs); got.ID != next.ID {
			t.Error("the user did not keep its new entry")
		}
	}
}

func TestAFreshDrawReplacesAFirstEntryWhoseTimeIsUp(t *testing.T) {
	u := newReturningUser(t)
	first, _ := u.entryAfter(0, keys.ID{}, true)
	state := testkit.Must(readState(u.file))
	state.Entries[1].Until = first.Until.Add(guardLife)
	testkit.Must(0, os.WriteFile(u.file, testkit.Must(json.Marshal(state)), 0o600))
	ended := first.Until.Sub(u.first.Start)
	next, _ := u.entryAfter(ended, keys.ID{}, true)
	if again, _ := u.entryAfter(ended+time.Hour, keys.ID{}, true); next.ID == state.Entries[1].ID || again.ID != next.ID || u.second() != state.Entries[1].ID {
		t.Errorf("the user had %+v, and then entered at %v and %v", state.Entries, next.ID, again.ID)
	}
}

func TestAnEntryThatIsDrawnAgainGetsANewTerm(t *testing.T) {
	u := newReturningUser(t)
	u.first.Relays = u.first.Relays[:1]
	first, _ := u.entryAfter(0, keys.ID{}, false)
	again, _ := u.entryAfter(2*guardLife, keys.ID{}, false)
	if saved := testkit.Must(readState(u.file)).Entries; len(saved) != 1 || !saved[0].Until.Equal(again.Until) || !again.Until.After(first.Until) {
		t.Errorf("the user drew %+v, and saved %+v", again, saved)
	}
}
