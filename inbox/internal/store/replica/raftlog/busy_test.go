package raftlog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/direct"
	"lanternpost/internal/testkit"
)

// busyLog has had some small records since its last Tick. It returns where each of those ends.
func busyLog(t *testing.T, records int) (log *File, content func() []byte, ends []int) {
	dir := t.TempDir()
	log = New(vfs.Default, dir)
	t.Cleanup(func() { _ = log.Close() })
	testkit.Must(0, log.Replace(record(1, 5, strings.Repeat("a", 4*busyBytes))))
	log.Tick()
	for i := range uint64(records) {
		testkit.Must(0, log.Append(record(2+i, 6+i, strings.Repeat("b", 3000))))
		ends = append(ends, int(log.Size()))
	}
	return log, func() []byte { return testkit.Must(os.ReadFile(filepath.Join(dir, Name))) }, ends
}

func TestSmallRecordsOfABusyLogSeldomLengthenItsFileOrChangeItsFirstBlock(t *testing.T) {
	log, content, _ := busyLog(t, 2)
	before := content()
	for i := range uint64(20) {
		testkit.Must(0, log.Append(record(4+i, 8+i, strings.Repeat("c", 3000))))
	}
	if after := content(); len(after) != len(before) || !bytes.Equal(after[:headerBytes], before[:headerBytes]) {
		t.Errorf("it has grown from %d to %d bytes, or has another header", len(before), len(after))
	} else if got, err := parse(after); err != nil || len(got.Entries) != 23 {
		t.Errorf("it has %d entries: %v", len(got.Entries), err)
	}
}

func TestASmallRecordAmongLargeOnesLeavesNoZeros(t *testing.T) {
	log, content, _ := busyLog(t, 0)
	for i := range uint64(12) {
		testkit.Must(0, log.Append(record(2+i, 6+i, strings.Repeat("c", []int{200_000, 5000, 5000}[i%3]))))
		if zeros := len(content()) - int(log.Size()); zeros >= direct.Block {
			t.Fatalf("record %d is followed by %d zeros", i, zeros)
		}
	}
}

func TestDamageToABusyLogShowsBeforeALaterRecordAndAfterATick(t *testing.T) {
	for _, finish := range []func(*File){(*File).Tick, func(f *File) { testkit.Must(0, f.Close()) }} {
		log, content, ends := busyLog(t, 5)
		parseDamaged := func(at int) (Record, error) {
			damaged := content()
			damaged[at] ^= 1
			return parse(damaged)
		}
		for at := ends[0]; at < ends[3]; at += 97 {
			if _, err := parseDamaged(at); err == nil {
				t.Fatalf("it opens with damage at %d", at)
			}
		}
		if got, err := parseDamaged(ends[4] - 1); err != nil || len(got.Entries) != 5 {
			t.Errorf("with its last write torn, it has %d entries: %v", len(got.Entries), err)
		}
		finish(log)
		if _, err := parseDamaged(ends[4] - 1); err == nil {
			t.Error("it opens with damage to its last record")
		}
	}
}

type failingWrites struct{ vfs.File }

func (failingWrites) WriteAt([]byte, int64) (int, error) { return 0, os.ErrInvalid }

func TestAFailureInATickEndsTheLog(t *testing.T) {
	log, _, _ := busyLog(t, 2)
	sound := log.file
	log.file = failingWrites{sound}
	log.Tick()
	if log.file = sound; !errors.Is(log.Append(record(4, 8, "c")), os.ErrInvalid) {
		t.Error("it takes another record")
	}
}
