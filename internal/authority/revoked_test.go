package authority

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost/internal/lab/testkit"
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

	const checkpoint = "log/checkpoint.json"
	for _, m := range staying {
		m.seat.Dir = filepath.Join(copies, m.seat.Address)
		check(t, os.Chmod(filepath.Join(m.seat.Dir, keyFile), 0o600))
		check(t, os.WriteFile(filepath.Join(m.stateDir(), checkpoint), testkit.Must(os.ReadFile(filepath.Join(successor.stateDir(), checkpoint))), 0o600))
		n.start(m)
		m.stop() // a restart must not make the old charter a new wish
		n.start(m)
		a := m.running.Load()
		if terms, withheld := a.wantedTerms(a.agreed.value().State); !terms.Equal(n.charter.terms()) || !errors.Is(withheld, errRevives) {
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
