package reporter

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func deskIn(dir string, key *seal.Key) *Desk {
	return testkit.Must(OpenDesk(dir, inbox.NewRemote("http://"+testkit.UnusedAddress(), "none"), key))
}

func TestASpoolHasNothingInTheClear(t *testing.T) {
	spool := testkit.Must(deskIn(t.TempDir(), testkit.Must(seal.NewKey("alice"))).Spool())
	defer spool.Close()
	var copies []io.ReaderAt
	sizes, words := []int{0, 1, 4096, 100_000}, []byte("the board knew. ")
	for _, size := range sizes {
		copied, got, err := spool.Add(bytes.NewReader(bytes.Repeat(words, size)))
		if copies = append(copies, copied); err != nil || got != int64(size*len(words)) {
			t.Fatalf("it took %d bytes of %d times the words: %v", got, size, err)
		}
	}
	for i, copied := range copies {
		if !bytes.Equal(testkit.Must(io.ReadAll(whole(copied))), bytes.Repeat(words, sizes[i])) {
			t.Errorf("file %d has changed", i)
		}
	}
	if bytes.Contains(testkit.Must(io.ReadAll(whole(spool.file))), words) {
		t.Error("the disk has the words")
	}
}

func TestADeskErasesWhatAKilledProgramLeft(t *testing.T) {
	dir, words := t.TempDir(), []byte("the board knew")
	old, young, index := filepath.Join(dir, ".reply-1"), filepath.Join(dir, ".reply-2"), config.Hidden(filepath.Join(dir, indexFile), "ABCDEFGHIJ.unfinished")
	blocks := map[string]*os.File{}
	for _, path := range []string{old, young, index} {
		testkit.Must(0, os.WriteFile(path, words, 0o600))
		blocks[path] = testkit.Must(os.Open(path))
		defer blocks[path].Close()
	}
	testkit.Must(0, os.Chtimes(old, time.Time{}, time.Now().Add(-2*spoolLife)))
	testkit.Must(0, deskIn(dir, testkit.Must(seal.NewKey("alice"))).Save())
	for path, file := range blocks {
		if kept := bytes.Equal(testkit.Must(io.ReadAll(file)), words); !config.IsMissing(path) || kept != (path == young) { // whose program may still be sending it
			t.Errorf("%s is gone: %v, and its blocks have the words: %v", path, config.IsMissing(path), kept)
		}
	}
}
