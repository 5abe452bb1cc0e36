//go:build unix

package steady

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

func TestAFileIsReadOnlyWhileItIsAsItWasOpened(t *testing.T) {
	long := time.Now().Add(-time.Hour)
	write := func(path, content string) error {
		return errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chtimes(path, long, long))
	}
	for name, c := range map[string]struct {
		change func(path string) error
		want   error
	}{
		"grown":                    {func(path string) error { return write(path, "first and more") }, ErrChanged},
		"replaced by a rename":     {func(path string) error { return errors.Join(write(path+"~", "other"), os.Rename(path+"~", path)) }, ErrChanged},
		"rewritten under its time": {func(path string) error { time.Sleep(50 * time.Millisecond); return write(path, "other") }, ErrChanged},
		"deleted":                  {os.Remove, nil},
	} {
		path := filepath.Join(t.TempDir(), "minutes")
		err := write(path, "first")
		file, openErr := Open(path)
		if err := errors.Join(err, openErr, c.change(path)); err != nil {
			t.Fatal(err)
		}
		if _, err := file.ReadAt(make([]byte, 5), 0); !errors.Is(err, c.want) {
			t.Errorf("%s: a read gave %v", name, err)
		}
		_ = file.Close()
	}
}

func TestAFileThatKeepsNoDescriptorNoticesItsReplacement(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for _, name := range []string{path, path + "2"} {
		testkit.Must(0, errors.Join(os.WriteFile(name, []byte("same"), 0o600), os.Chtimes(name, time.Unix(1, 0), time.Unix(1, 0))))
	}
	file := testkit.Must(OpenAfter(mostHeld, path))
	testkit.Must(0, errors.Join(file.Check(), os.Rename(path+"2", path)))
	if err := errors.Join(file.Check(), file.Close()); !errors.Is(err, ErrChanged) {
		t.Error(err)
	}
}
