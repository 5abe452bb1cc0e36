package inbox

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/internal/base/proof"
)

// asEarlierRelease leaves a stopped inbox as a release without anchors would have. With copied, it is as after tar or cp -a.
func asEarlierRelease(t *testing.T, m *movingInbox, copied bool) {
	var found unix.Statx_t
	if check(unix.Statx(unix.AT_FDCWD, t.TempDir(), 0, unix.STATX_BTIME, &found)); found.Mask&unix.STATX_BTIME == 0 {
		t.Skip("this file system keeps no birth times")
	}
	for _, machine := range m.machines {
		check(filepath.WalkDir(filepath.Join(machine.config.Dir, storeDir), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == proof.AnchorName {
				return os.Remove(path)
			} else if err == nil && copied {
				return os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour))
			}
			return err
		}))
	}
}

func TestAnUpgradeHoldsOnlyACopyOfAnEarlierReleasesStore(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]InitOptions{"lone": {Shards: 2}, "replicas": {Peers: peerAddresses(3), Shards: 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMovingInbox(t, options)
			m.sendRound()
			m.stopAll()
			asEarlierRelease(t, m, false)
			m.runAll()
			m.answerRound()
			m.wantHeld(0)

			m.stopAll()
			asEarlierRelease(t, m, true)
			m.runAll()
			m.eventually("a hold", func() bool { return must(m.Status(m.ctx)).Held != nil })
			m.wantHeld(Copied)
		})
	}
}

func TestAnEarlierReleasesCopyWithoutItsTimesIsHeld(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]InitOptions{"lone": {}, "replicas": {Peers: peerAddresses(3), Shards: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMovingInbox(t, options)
			m.sendRound()
			m.stopAll()
			m.runAll() // which makes a table
			m.stopAll()
			asEarlierRelease(t, m, false)
			time.Sleep(2100 * time.Millisecond) // Pebble dates a table in whole seconds
			m.exchange("original", "")
			for _, p := range m.machines { // as cp -r does
				check(os.CopyFS(filepath.Join(p.config.Dir, storeDir), os.DirFS(filepath.Join(p.config.Dir, "original"))))
			}
			m.runAll()
			m.eventually("a hold", func() bool { return must(m.Status(m.ctx)).Held != nil })
			m.wantHeld(Copied)
		})
	}
}

func TestARefusedRestoreHidesNoEarlierReleasesCopy(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	backup := m.backUpAndStop()
	asEarlierRelease(t, m, true)
	m.wantError(Restore(m.ctx, m.config, bytes.NewReader(backup)), ErrHasStore)
	m.runAll()
	m.wantHeld(Copied)
}

func TestAnEarlierReleasesCopyIsHeldThoughNoTableDatesIt(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]InitOptions{"lone": {}, "replicas": {Peers: peerAddresses(3), Shards: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMovingInbox(t, options)
			m.sendRound()
			m.stopAll()
			asEarlierRelease(t, m, false)
			m.exchange("original", "")
			for _, p := range m.machines { // as cp -r does
				check(os.CopyFS(filepath.Join(p.config.Dir, storeDir), os.DirFS(filepath.Join(p.config.Dir, "original"))))
			}
			if m.runAll(); options.Peers != nil { // a lone inbox is held from its start
				m.eventually("a hold", func() bool { return must(m.Status(m.ctx)).Held != nil })
			}
			m.wantHeld(Copied)
		})
	}
}
