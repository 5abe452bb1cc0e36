package authority

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/testkit"
)

func TestFoldersThatGoBackUndoNoRevocation(t *testing.T) {
	n, newcomers, entries := startWithNewcomers(t, 4, 1, testEpoch)
	staying, successor, copies, revoked := n.members[:3], newcomers[0], t.TempDir(), n.charter.Destinations
	for _, m := range staying {
		testkit.Eventually(t, "each to have a consensus", func() bool { return m.epoch() > 0 })
	}
	stopAll(n.members...)
	for _, m := range staying {
		check(t, os.CopyFS(filepath.Join(copies, m.seat.Address), os.DirFS(m.seat.Dir)))
	}
	n.charter.Members[3], n.charter.Destinations = entries[0], []string{"new.example:443"}
	n.restart(successor)
	n.restart(staying...)
	n.votes(successor)
	stopAll(n.members...)

	want := n.charter.terms()
	want.Destinations = nil // no vote names one that its charter lacks
	const checkpoint = "log/checkpoint.json"
	for _, m := range staying {
		m.seat.Dir = filepath.Join(copies, m.seat.Address)
		check(t, os.Chmod(filepath.Join(m.seat.Dir, keyFile), 0o600))
		check(t, os.WriteFile(filepath.Join(m.stateDir(), checkpoint), testkit.Must(os.ReadFile(filepath.Join(successor.stateDir(), checkpoint))), 0o600))
		n.start(m)
		m.stop() // a restart must not make the old charter a new wish
		n.start(m)
		a := m.running.Load()
		if terms, withheld := a.wantedTerms(a.agreed.value().State); !terms.Equal(want) || !errors.Is(withheld, errRevives) {
			t.Fatalf("it votes for %+v, and says: %v", terms, withheld)
		}
	}

	n.restart(staying[0])
	n.charter.Destinations = revoked
	n.restart(staying[0])
	a := staying[0].running.Load()
	if terms, withheld := a.wantedTerms(a.agreed.value().State); !slices.Equal(terms.Destinations, revoked) || withheld != nil {
		t.Errorf("allowed again on purpose, it votes for %v, and says: %v", terms.Destinations, withheld)
	}
}

func TestAMissedDisallowChangesNoLaterVote(t *testing.T) {
	a, state := new(authority), new(ledger.State)
	check(t, a.known.load(t.TempDir()))
	for _, step := range []struct {
		what, charter, inForce, vote string
		away                         bool
	}{
		{"at first", "a x", "a x", "a x", false},
		{"it misses a disallow", "a x", "a", "a", true},
		{"the others allow more", "a x", "a y z", "a", false},
		{"so does its operator", "a x y z", "a y z", "a y z", false},
		{"who then disallows one", "a x z", "a y z", "a z", false},
		{"it misses another disallow", "a x z", "a", "a", true},
		{"it is outvoted", "a x z", "b", "a", false},
		{"its operator catches up", "b", "b", "b", false},
		{"and allows one again", "b x", "b", "b x", false},
	} {
		before := state
		state = &ledger.State{Terms: ledger.Terms{Destinations: strings.Fields(step.inForce)}}
		state.Weights.Epoch = before.Weights.Epoch + 1
		a.destinations.set(strings.Fields(step.charter))
		a.live.Store(!step.away)
		a.noteTerms(before, state)
		if got := strings.Join(a.unrevokedTerms(state).Destinations, " "); got != step.vote {
			t.Errorf("%s: it votes for %q, want %q", step.what, got, step.vote)
		}
	}
}
