package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func TestWithoutHardLinksOneWholeFileGetsTheName(t *testing.T) {
	dir := t.TempDir()
	path, outcomes := filepath.Join(dir, "form"), make([]error, 8)
	var writers sync.WaitGroup
	for i := range outcomes {
		temporary := filepath.Join(dir, fmt.Sprint(i))
		if err := os.WriteFile(temporary, []byte{byte(i)}, 0o600); err != nil {
			t.Fatal(err)
		}
		writers.Go(func() { outcomes[i] = renameToFree(temporary, path) })
	}
	writers.Wait()
	winner, err := os.ReadFile(path)
	if err != nil || len(winner) != 1 {
		t.Fatalf("it holds %v: %v", winner, err)
	}
	for i, err := range outcomes {
		if won := i == int(winner[0]); won && err != nil || !won && !errors.Is(err, fs.ErrExist) {
			t.Errorf("%d has the name, and %d got %v", winner[0], i, err)
		}
	}
}
