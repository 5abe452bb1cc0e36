package config

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestALargeFolderIsListedOnlyOnceForEachLongestWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		create := func(path string) {
			if err := os.WriteFile(path, nil, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		for user := range largeFolder {
			create(filepath.Join(dir, fmt.Sprint(user)))
		}
		create(newUnfinished(filepath.Join(dir, "1")))
		first := len(unfinishedIn(dir))
		create(newUnfinished(filepath.Join(dir, "2")))
		soon := len(unfinishedIn(dir))
		time.Sleep(longestWrite)
		if later := len(unfinishedIn(dir)); first != 1 || soon != 1 || later != 2 {
			t.Errorf("it named %d files, then %d, and then %d", first, soon, later)
		}
	})
}
