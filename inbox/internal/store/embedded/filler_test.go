package embedded

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

func (d *powerDisk) open() kv.DB {
	return testkit.Must(Open(d, d.dir, MaxMemory, slog.New(slog.DiscardHandler)))
}

// synced returns the least that a power cut leaves.
func (d *powerDisk) synced() folder {
	d.mu.Lock()
	defer d.mu.Unlock()
	left := folder{}
	for name, file := range d.listings[0] {
		left[name] = append([]byte{}, file.synced...)
	}
	return left
}

func TestACommitSyncsItsLogAndTheWitness(t *testing.T) {
	const commits = 2000
	disk := newPowerDisk(t, nil)
	db := disk.open()
	defer db.Close()
	before := disk.syncs.Load()
	for range commits {
		testkit.Must(0, put(t, db, "m", testkit.Random(2000)))
	}
	if syncs := disk.syncs.Load() - before; syncs < 2*commits || syncs > commits*203/100 {
		t.Errorf("%d commits made %d syncs", commits, syncs)
	}
}

// Each size ends the last write but one at another distance from the end of a sector, and of a block.
func TestTheLastWriteIsTornOrDamagedButNeverBoth(t *testing.T) {
	t.Parallel()
	for size := blockBytes - 75; size < blockBytes-30; size++ {
		for _, size := range []int{size, size - 3*sectorBytes} {
			disk := newPowerDisk(t, nil)
			db := disk.open()
			testkit.Must(0, errors.Join(put(t, db, "a", []byte{1}), flushNow(db), put(t, db, "m1", make([]byte, size))))
			db.(*database).db.TestOnlyWaitForCleaning()
			before := disk.synced()
			testkit.Must(0, put(t, db, "m2", bytes.Repeat([]byte("tip "), 150)))
			after := disk.synced()
			testkit.Must(0, db.Close())

			log := after.newest(isLog)
			begin, end := len(trimFiller(0, before[log])), len(trimFiller(0, after[log]))
			if witnessed := decodeLengths(after[witnessName])[log]; witnessed < int64(end) {
				t.Fatalf("a write of [%d, %d) is witnessed up to %d", begin, end, witnessed)
			} else if sectorBytes-begin%sectorBytes < 4 || (end-1)%sectorBytes < 3 { // so few bytes may match the filler
				continue
			}
			after[witnessName] = before[witnessName] // as it is until the write has been synced
			for at := begin + padding(int64(begin), after[log][begin:]); at < end; at += 1 + (at-begin)/40 {
				if isCutShort(log, int64(begin), flipped(after[log], at)[begin:]) {
					t.Fatalf("a wrong bit at %d passes for a torn write of [%d, %d)", at, begin, end)
				}
			}
			for sector := begin - begin%sectorBytes; sector < end; sector += sectorBytes {
				torn, zeroed := bytes.Clone(after[log]), bytes.Clone(after[log])
				copy(torn[sector:], before[log][sector:sector+sectorBytes])
				clear(zeroed[max(sector, begin) : sector+sectorBytes])
				db, err := after.with(log, torn).disk(t).open()
				if err != nil || countRows(t, db) == 0 || db.Close() != nil {
					t.Fatalf("without the sector at %d of a write of [%d, %d): %v", sector, begin, end, err)
				} else if !bytes.Equal(zeroed, after[log]) && isCutShort(log, int64(begin), zeroed[begin:]) {
					t.Fatalf("zeros at %d pass for a torn write of [%d, %d)", sector, begin, end)
				}
			}
		}
	}
}

func TestALogThatIsCutAfterAPowerCutIsRefused(t *testing.T) {
	disk := newPowerDisk(t, folder{"LOCK": {}})
	db := disk.open()
	for row := range savedRows {
		testkit.Must(0, put(t, db, fmt.Sprint("m", row), []byte("a tip")))
	}
	f := disk.synced()
	testkit.Must(0, db.Close())
	for log, at := f.newest(isLog), 0; at < len(trimFiller(0, f[log])); at++ {
		wantWholeOrRefused(t, f.with(log, f[log][:at]), log)
	}
}

// The disk has dropped a write that it confirmed.
func TestAWriteThatHasBecomeFillerAgainIsNoticed(t *testing.T) {
	killed, _ := savedFolders(t)
	log := killed.newest(isLog)
	wantWholeOrRefused(t, killed.with(log, fillerAt(0, len(killed[log]))), log)
}

func TestAnUnconfirmedWriteThatAPowerCutGarblesStopsNoStart(t *testing.T) {
	disk := newPowerDisk(t, nil)
	db := disk.open()
	testkit.Must(0, put(t, db, "m1", []byte("a tip")))
	before := disk.synced()
	testkit.Must(0, put(t, db, "m2", make([]byte, 3*sectorBytes)))
	log := before.newest(isLog)
	written, confirmed := disk.synced()[log], len(trimFiller(0, before[log]))
	testkit.Must(0, db.Close())
	for sector := confirmed - confirmed%sectorBytes + sectorBytes; sector < len(trimFiller(0, written)); sector += sectorBytes {
		garbled := before.with(log, bytes.Clone(written))
		copy(garbled[log][sector:], bytes.Repeat([]byte{0xa5}, sectorBytes))
		if db, err := garbled.disk(t).open(); err != nil || countRows(t, db) != 1 || db.Close() != nil {
			t.Errorf("with the sector at %d garbled: %v", sector, err)
		}

		// An earlier release may have confirmed that write.
		lagging := decodeLengths(before[witnessName])
		lagging[log+filledSuffix] = int64(len(before[log]))
		if _, err := garbled.with(witnessName, lagging.encode()).disk(t).open(); !errors.Is(err, ErrIncomplete) {
			t.Errorf("with a witness that may lag: %v", err)
		}
	}
}
