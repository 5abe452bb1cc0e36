//go:build knownbugs

package embedded

import (
	"bytes"
	"testing"
)

// The file system has made room for a write that never reached the disk. Damage to acknowledged writes can leave the same zeros.
func TestKnownBugPowerCutCalledDamage(t *testing.T) {
	killed, _ := savedFolders(t)
	killed = killed.ofEarlierRelease() // whose log has no filler
	log := killed.newest(isLog)
	db, err := killed.with(log, append(bytes.Clone(killed[log]), make([]byte, 4096)...)).disk(t).open()
	if err != nil {
		t.Fatal(err)
	}
	if err := db.Close(); err != nil {
		t.Fatal(err)
	}
}
