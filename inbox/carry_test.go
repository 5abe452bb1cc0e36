package inbox

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
)

func (m *movingInbox) backUpNow() []byte {
	var backup bytes.Buffer
	m.backUpTo(&backup)
	return backup.Bytes()
}

// loseAReply returns a backup, and what checks that its restore names the one reply that is lost. The inbox is stopped.
func (m *movingInbox) loseAReply() (backup []byte, wantNamed func()) {
	away, served := m.asker(), m.asker()
	m.postMany(away.ID(), 1, "Come at six.")
	backup = m.backUpNow()
	lost := m.postMany(away.ID(), 1, "Do not come.")[0]
	m.postMany(served.ID(), 1, "Thank you.")
	m.takeAll(m.resume(served))
	m.stopAll()
	m.runAll() // so that every replica has it all
	m.stopAll()
	return backup, func() {
		list, _ := os.ReadFile(filepath.Join(m.config.StoresAside()[0], lostRepliesFile))
		if text := string(list); !strings.HasPrefix(text, away.ID().String()+" "+lost.String()) || strings.Count(text, "\n") != 1 {
			m.t.Errorf("the lost replies are %q", text)
		}
	}
}

func TestARestoreNamesTheRepliesThatItLoses(t *testing.T) {
	for name, options := range map[string]InitOptions{"lone": {}, "replicas": {Peers: peerAddresses(3), Shards: 2}} {
		t.Run(name, func(t *testing.T) {
			m := newMovingInbox(t, options)
			backup, wantNamed := m.loseAReply()
			check(m.restoreIn(m.config.Dir, "", backup))
			wantNamed()
		})
	}
}

func TestARestoreWaitsUntilAllOfTheStoreHasBeenMovedAside(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	backup, wantNamed := m.loseAReply()
	dir := filepath.Join(m.config.Dir, storeDir)
	aside := filepath.Join(dir, "old") // as on a disk of its own
	check(os.Mkdir(aside, 0o700))
	for _, pattern := range []string{"MANIFEST-*", "[^o]*"} {
		m.wantError(Restore(m.ctx, m.config, bytes.NewReader(backup)), ErrHasStore)
		for _, path := range must(filepath.Glob(filepath.Join(dir, pattern))) {
			check(os.Rename(path, filepath.Join(aside, filepath.Base(path))))
		}
	}
	check(Restore(m.ctx, m.config, bytes.NewReader(backup)))
	wantNamed()
}

func TestARestoredFolderRefusesToGoOnWithoutItsStore(t *testing.T) {
	t.Parallel()
	lost, m := t.TempDir(), newMovingInbox(t, InitOptions{})
	check(m.restoreIn(lost, "", m.backUpAndStop()))
	check(os.RemoveAll(filepath.Join(lost, storeDir)))
	wantRefusal(t, settingsIn(lost), "has no store")
}

func TestABackupBesideARotationNeverHasTheNewKeyAlone(t *testing.T) {
	t.Parallel()
	dir, copied := t.TempDir(), Config{Dir: t.TempDir()}
	must(Init(dir, InitOptions{Address: "inbox.test:1"}))
	label := must(settingsIn(dir).backupLabel())
	check(os.WriteFile(filepath.Join(dir, successionFile), nil, 0o600)) // so that there is a step between the two keys
	check(settingsIn(dir).backUpFolder(label, func(name string, content []byte) error {
		if name == successionFile {
			check(os.Remove(filepath.Join(dir, name)))
			must(RotateKey(dir))
		}
		return os.WriteFile(filepath.Join(copied.Dir, name), content, 0o600)
	}))
	if err := copied.checkLabel(label); err != nil {
		t.Error(err)
	}
}

func TestARestoreWaitsForAnInboxWhoseStoreWasMovedUnderIt(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	backup := m.backUpAndStop()
	moveAside(m.config.Dir)
	running := must(embedded.Open(vfs.Default, m.config.StoresAside()[0], 16<<20, m.config.Logger))
	defer running.Close()
	if err := Restore(m.ctx, m.config, bytes.NewReader(backup)); err == nil || !strings.Contains(err.Error(), "stop the inbox") {
		t.Error(err)
	}
}
