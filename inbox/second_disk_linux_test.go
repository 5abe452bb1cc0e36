package inbox

import (
	"os"
	"testing"
)

func TestASecondDiskShowsAWriteThatTheStoresHasDropped(t *testing.T) {
	settings, err := os.MkdirTemp("/dev/shm", "settings") //nolint:usetesting // it must be on another file system
	if t.Cleanup(func() { _ = os.RemoveAll(settings) }); err != nil || !areApart(settings, t.TempDir()) {
		t.Skip("there is no second file system")
	}
	t.Setenv("XDG_CONFIG_HOME", settings)
	m := newMovingInbox(t, InitOptions{})
	m.stopSources()
	m.stopAll()
	dropWrites := snapshotOf(t, m.config.Dir)
	m.runAll()
	source := m.source()
	check(m.send(source, "tip"))
	counts := must(os.ReadFile(m.lastingCounts()))
	check(source.Close())
	m.stopAll()
	dropWrites()
	m.reboot()
	check(os.WriteFile(m.lastingCounts(), counts, 0o600))
	if m.runAll(); must(m.Status(m.ctx)).Held == nil {
		t.Error("it serves without a message that it has called saved")
	}
}
