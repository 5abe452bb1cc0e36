//go:build knownbugs

package embedded

import (
	"bytes"
	"testing"

	"lanternpost/internal/testkit"
)

func TestKnownBugOneFaultStopsTheStart(t *testing.T) {
	before, _ := aroundASecondCommit(t)
	log := before.newest(isLog)
	garbled, confirmed := bytes.Clone(before[log]), len(trimFiller(0, before[log]))
	copy(garbled[confirmed-confirmed%sectorBytes:], bytes.Repeat([]byte{0xa5}, sectorBytes))
	disk := newDisk(t, 1<<30)
	db := testkit.Must(disk.open())
	putPieces(t, db, 1)
	testkit.Must(0, db.Close())
	for fault, f := range map[string]folder{
		"a power cut has garbled the first sector of a write": before.with(log, garbled),
		"the file of pieces is empty":                         folderOf(disk).with(piecesName, []byte{}),
	} {
		if db, err := f.disk(t).open(); err != nil {
			t.Errorf("once %s, nothing is served: %v", fault, err)
		} else {
			db.Close()
		}
	}
}
