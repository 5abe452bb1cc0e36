package raftlog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"lanternpost/inbox/internal/store/direct"
	"lanternpost/internal/testkit"
)

func record(syncs, first uint64, texts ...string) Record {
	r := Record{Head: Head{Term: syncs, Cut: Position{1, 4}, Token: Token{7, syncs}}}
	for i, text := range texts {
		r.Entries = append(r.Entries, &pb.Entry{Index: new(first + uint64(i)), Term: new(syncs), Data: []byte(text)})
	}
	return r
}

func textOf(r Record) (text string) {
	for _, entry := range r.Entries {
		text += string(entry.Data)
	}
	return text
}

// history returns a log's file after each of its writes.
func history(t testing.TB) (contents [][]byte) {
	dir := t.TempDir()
	log := New(vfs.Default, dir)
	defer log.Close()
	write := log.Replace
	for _, r := range []Record{record(1, 5, "a", "b"), record(2, 7, "c", "d"), record(3, 0), record(4, 6, "e", "")} {
		testkit.Must(0, write(r))
		contents, write = append(contents, testkit.Must(os.ReadFile(filepath.Join(dir, Name)))), log.Append
	}
	return contents
}

func TestLaterEntriesReplaceEarlierOnes(t *testing.T) {
	for i, content := range history(t) {
		if got, err := parse(content); err != nil || textOf(got) != []string{"ab", "abcd", "abcd", "ae"}[i] || got.Term != uint64(i+1) {
			t.Errorf("after write %d it has %q: %v", i, textOf(got), err)
		}
	}
}

func TestDamageIsNeverTakenForAShortLog(t *testing.T) {
	content := history(t)[3]
	for at := range content {
		if _, err := parse(content[:at]); err == nil {
			t.Fatalf("it opens with %d bytes", at)
		}
		flipped, zeroed := bytes.Clone(content), append(bytes.Clone(content[:at]), make([]byte, len(content)-at)...)
		flipped[at] ^= 1 << (at % 8)
		for _, damaged := range [][]byte{flipped, zeroed} {
			if got, err := parse(damaged); err == nil && (textOf(got) != "ae" || got.Term != 4) {
				t.Fatalf("with damage at %d it opens with %q", at, textOf(got))
			}
		}
	}
}

func TestATornWriteIsDropped(t *testing.T) {
	contents := history(t)
	before, write := contents[2], contents[3][len(contents[2]):]
	for at := range write {
		garbled := bytes.Clone(write)
		garbled[at] ^= 1
		stale := contents[1][len(contents[0]):] // a whole record, in a block that was used before
		for _, tail := range [][]byte{write[:at], garbled, make([]byte, at), stale} {
			if got, err := parse(append(bytes.Clone(before), tail...)); err != nil || got.Term != 3 {
				t.Fatalf("torn at %d it has term %d: %v", at, got.Term, err)
			}
		}
	}
}

func TestReplacingLeavesNothingOfTheOldLog(t *testing.T) {
	dir := t.TempDir()
	log := New(vfs.Default, dir)
	testkit.Must(0, errors.Join(log.Replace(record(1, 5, "secret")), log.Replace(record(2, 5, "kept")), log.Append(record(3, 6, "!")), log.Close()))
	content := testkit.Must(os.ReadFile(filepath.Join(dir, Name)))
	if got := textOf(testkit.Must(Read(vfs.Default, dir))); got != "kept!" || bytes.Contains(content, []byte("secret")) || len(testkit.Must(os.ReadDir(dir))) != 1 {
		t.Errorf("it has %q", got)
	}
	testkit.Must(0, os.Truncate(filepath.Join(dir, Name), int64(len(content)-1)))
	if _, err := Read(vfs.Default, dir); !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}

func FuzzLog(f *testing.F) {
	for _, content := range history(f) {
		f.Add(content[headerBytes:], AppendEntries(nil, record(1, 6, "x").Entries))
	}
	header := history(f)[0][:headerBytes]
	f.Fuzz(func(t *testing.T, records, encoded []byte) {
		content := append(bytes.Clone(header), records...)
		if entries, err := ParseEntries(encoded, 100); err == nil { // in a record with the right checksum
			if again, err := ParseEntries(AppendEntries(nil, entries), 100); err != nil || textOf(Record{Entries: again}) != textOf(Record{Entries: entries}) {
				t.Fatalf("entries do not survive encoding: %v", err)
			}
			content = appendRecord(content, Record{Head: record(2, 0).Head, Entries: entries, Notes: []byte("notes")})
		}
		log, _ := parse(content)
		for i, entry := range log.Entries {
			if entry.GetIndex() != log.Cut.Index+1+uint64(i) {
				t.Fatal("the log has a gap")
			}
		}
	})
}

func TestALogOfAnEarlierReleaseOpensWithNoRoster(t *testing.T) {
	got, err := parse(testkit.Must(os.ReadFile("testdata/log-81d37841")))
	want := Head{Term: 2, Vote: 3, Commit: 6, Cut: Position{1, 4}, Origin: 9, Founder: 11, Founders: [3]uint64{11, 13, 15}, Token: Token{7, 2}}
	if err != nil || got.Head != want || textOf(got) != "acd" || string(got.Notes) != "notes" {
		t.Errorf("it has %+v and %q: %v", got.Head, textOf(got), err)
	}
}

func TestALongLogKeepsEveryRecordAcrossItsBlocks(t *testing.T) {
	dir := t.TempDir()
	log, want := New(vfs.Default, dir), ""
	defer log.Close()
	write := log.Replace
	for i, size := range []int{busyBytes + 5, 1, direct.Block, 3 << 20, 0, direct.Block - 300, 17} {
		text := string(testkit.Random(size))
		testkit.Must(0, write(record(uint64(1+i), uint64(5+i), text)))
		if want, write = want+text, log.Append; textOf(testkit.Must(Read(vfs.Default, dir))) != want {
			t.Fatalf("record %d has changed the log", i)
		}
	}
	testkit.Must(0, os.Truncate(filepath.Join(dir, Name), log.Size()-1))
	if _, err := Read(vfs.Default, dir); !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}
