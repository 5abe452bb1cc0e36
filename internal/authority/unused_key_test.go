package authority

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/testkit"
)

func TestAuthoritiesThatAllLoseTheirDisksSignNoSecondHistory(t *testing.T) {
	n := startNetwork(t, 4)
	for _, m := range n.members {
		testkit.Eventually(t, "each to have a consensus", func() bool { return m.epoch() > 0 })
	}
	stopAll(n.members...)
	n.audit()
	for _, m := range n.members {
		check(t, os.RemoveAll(m.stateDir()))
	}
	n.followed.Store(nil) // no relay shows a consensus
	n.start(n.members...)
	n.publishFounders()
	for _, m := range n.members {
		a := m.running.Load()
		testkit.Eventually(t, "it to have all else that a founding needs", func() bool { return a.status().Measured == testRelays })
		if err := a.checkHistory(); !errors.Is(err, errMayHaveSigned) || a.status().CaughtUp {
			t.Fatalf("it would vote: %v", err)
		}
		n.says(m, "its key may have signed before")
	}
	n.audit()
}

func TestARestoredKeyFoundsANetworkOnlyOnItsOperatorsWord(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before init", "over the key that init made"} {
		t.Run(when, func(t *testing.T) {
			n := newNetwork(t, 1)
			m := n.members[0]
			backup := filepath.Join(m.seat.Dir, keyFile)
			m.seat.Dir = t.TempDir()
			restore := func(now string) {
				if now == when {
					check(t, os.Rename(backup, filepath.Join(m.seat.Dir, keyFile)))
				}
			}
			restore("before init")
			testkit.Must(Init(Seat{Dir: m.seat.Dir, Address: m.seat.Address, PeerAddress: m.seat.PeerAddress}))
			restore("over the key that init made")
			check(t, n.charter.Save(m.seat.Dir))
			n.start(m)
			if err := m.running.Load().checkHistory(); !errors.Is(err, errMayHaveSigned) {
				t.Fatalf("with an empty disk: %v", err)
			}
			testkit.Must(m.operator().Resume())
			n.found()
		})
	}
}

func TestAnOldCopyFromBeforeTheFoundingFoundsNothing(t *testing.T) {
	n := newNetwork(t, 4)
	m := n.members[0]
	key := testkit.Must(keys.Load(filepath.Join(m.seat.Dir, keyFile))).ID()
	aged := func(hours int) []byte { return unusedKeyNote(key, time.Now().Add(-time.Duration(hours)*time.Hour)) }
	undated, _, _ := bytes.Cut(aged(0), []byte("\n"))
	for name, test := range map[string]struct {
		note   []byte
		founds bool
	}{
		"in time":         {aged(71), true},
		"with CRLF":       {bytes.ReplaceAll(aged(0), []byte("\n"), []byte("\r\n")), true},
		"old":             {aged(73), false},
		"from the future": {aged(-73), false},
		"undated":         {undated, false},
	} {
		check(t, os.WriteFile(filepath.Join(m.seat.Dir, unusedKeyFile), test.note, 0o600))
		n.start(m)
		if err := m.running.Load().checkHistory(); errors.Is(err, errMayHaveSigned) == test.founds {
			t.Errorf("%s: %v", name, err)
		}
		m.stop()
	}
}
