package config

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// ownersFolder returns a folder in which this goroutine has no more than an owner's rights, even under root.
func ownersFolder(t *testing.T) string {
	dir := t.TempDir()
	if os.Geteuid() == 0 {
		const nobody = 65534
		check(t, os.Chmod(filepath.Dir(dir), 0o755), os.Chown(dir, nobody, nobody))
		runtime.LockOSThread()
		check(t, syscall.Setfsuid(nobody))
		t.Cleanup(func() { check(t, syscall.Setfsuid(0)) })
	}
	return dir
}

func TestAReadOnlySecretIsOverwritten(t *testing.T) {
	for name, erase := range map[string]func(path string) error{
		"erased":   Erase,
		"replaced": func(path string) error { return WriteSecret(path, []byte("next")) },
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(ownersFolder(t), "key")
			check(t, os.WriteFile(path, []byte("secret"), 0o400))
			held, err := os.Open(path)
			check(t, err, erase(path))
			defer held.Close()
			if left, _ := io.ReadAll(held); !Erased(left) {
				t.Errorf("its blocks hold %q", left)
			}
		})
	}
}

func TestErasingNeedsNoNewFileAndSaysWhatItCouldNotDo(t *testing.T) {
	dir := ownersFolder(t)
	path := filepath.Join(dir, "key")
	check(t, os.WriteFile(path, []byte("secret"), 0o600), os.Chmod(dir, 0o500))
	if err := Erase(path); !errors.Is(err, fs.ErrPermission) || !IsBlank(path) {
		t.Errorf("blank: %v, after %v", IsBlank(path), err)
	}
	check(t, os.Chmod(dir, 0o700))
}

func TestAWriteThroughALinkGoesToItsTarget(t *testing.T) {
	dir := t.TempDir()
	link, target := filepath.Join(dir, "key"), filepath.Join(dir, "volume", "key")
	check(t, os.Symlink("volume/key", link))
	if err := WriteSecret(link, []byte("secret")); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("without the volume: %v", err)
	}
	check(t, os.Mkdir(filepath.Dir(target), 0o700))
	for name, write := range map[string]func(data []byte) error{
		"WriteAtomic":  func(data []byte) error { return WriteAtomic(link, data, 0o600) },
		"UpdateSecret": func(data []byte) error { return UpdateSecret(link, func([]byte) ([]byte, error) { return data, nil }) },
		"UpdateLarge": func(data []byte) error {
			return UpdateLarge(t.Context(), link, 0o600, strings.NewReader(string(data)), func(io.Reader) bool { return true })
		},
		"MoveSecret": func(data []byte) error {
			return errors.Join(os.WriteFile(target+".next", data, 0o600), MoveSecret(target+".next", link))
		},
	} {
		check(t, write([]byte(name)))
		if got, _ := os.ReadFile(target); string(got) != name {
			t.Errorf("after %s the target holds %q", name, got)
		}
	}
	check(t, Erase(link))
	if left, _ := filepath.Glob(filepath.Join(dir, "*", "*")); len(left) > 0 {
		t.Errorf("left: %q", left)
	}
}

func TestACopyErasesWhatAKilledOneLeft(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, ".minutes.1"+unfinished), []byte("min"), 0o600))
	check(t, CopyNew(filepath.Join(dir, "minutes"), strings.NewReader("minutes"), 0o600))
	if left, _ := os.ReadDir(dir); len(left) != 1 {
		t.Errorf("left: %v", left)
	}
}

func TestACopyErasesWhatWasKilledUnderAnotherName(t *testing.T) {
	dir := t.TempDir()
	killed, running := filepath.Join(dir, ".monday.tar.1"+unfinished), filepath.Join(dir, ".other.1"+unfinished)
	for _, path := range []string{killed, running, lockPath(filepath.Join(dir, "monday.tar"), updateLock)} {
		check(t, os.WriteFile(path, nil, 0o600))
	}
	unlock, err := lockForUpdate(filepath.Join(dir, "other"))
	check(t, err)
	check(t, CopyNew(filepath.Join(dir, "tuesday.tar"), strings.NewReader("all"), 0o600))
	unlock()
	if left, _ := filepath.Glob(filepath.Join(dir, ".*")); len(left) != 1 || left[0] != running {
		t.Errorf("left: %v", left)
	}
}
