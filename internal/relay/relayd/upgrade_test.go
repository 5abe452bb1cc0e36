package relayd

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/directory"
	"lanternpost/internal/testkit"
)

// openFirstRelease copies a folder in which the first release ran an entry, in a network of eight relays.
func openFirstRelease(t *testing.T) Config {
	dir := t.TempDir()
	testkit.Must(0, os.CopyFS(dir, os.DirFS("testdata/first-release")))
	cfg := testkit.Must(Load(filepath.Join(dir, "relay.toml")))
	testkit.Must(0, os.Chmod(IdentityPath(cfg), 0o600))
	return cfg
}

func trackerAt(cfg Config, s setup, now time.Time) *directory.Tracker {
	return testkit.Must(directory.NewTracker(directory.TrackerConfig{
		Authorities: s.network.Authorities, StateDir: cfg.StateDir, Clock: func() time.Time { return now },
	}))
}

func TestTheFirstReleasesFolderOpensWhole(t *testing.T) {
	cfg := openFirstRelease(t)
	s := testkit.Must(prepare(cfg))
	if cfg.Bandwidth != 20e6 || cfg.Quota.Monthly != 9e12 || s.ledger.In != 2048141 || s.ledger.Out != 2060189 || s.firstRun {
		t.Errorf("read %+v, and the use %+v", cfg, s.ledger.Usage)
	}
	for _, later := range []time.Duration{0, 1000 * 24 * time.Hour} {
		doc := trackerAt(cfg, s, s.ledger.Since.Add(later)).Current()
		if doc == nil || len(doc.Relays) != 8 {
			t.Fatalf("%v later, the saved consensus is %+v", later, doc)
		}
		if self := doc.Lookup(s.identity.ID()); self == nil || self.OnionKey != s.onionKeys[0].public() {
			t.Errorf("the consensus does not list the saved keys: %+v", self)
		}
	}
}

func TestAFastClockDoesNotRenewTheQuota(t *testing.T) {
	cfg := openFirstRelease(t)
	d := &daemon{cfg: cfg, setup: testkit.Must(prepare(cfg))}
	d.cfg.Quota.ResetDay = d.ledger.Since.Day() + 1
	used := d.ledger.Usage
	d.tracker = trackerAt(cfg, d.setup, used.Since.Add(48*time.Hour))
	if d.replan(); d.ledger.Usage != used {
		t.Errorf("the use went from %+v to %+v", used, d.ledger.Usage)
	}
}
