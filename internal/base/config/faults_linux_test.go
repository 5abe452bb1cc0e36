package config

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestWritesTheSecretThatItIsGiven(t *testing.T) {
	path := os.Getenv("SECRET_TO_WRITE")
	if path == "" {
		path = filepath.Join(t.TempDir(), "key")
	}
	check(t, WriteSecret(path, []byte("next")))
}

// replaceUnder has another process replace a secret, with a fault at the folder's sync. It returns a view of the earlier one's blocks.
func replaceUnder(t *testing.T, fault string, more ...string) (path string, blocks func() []byte) {
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("needs strace")
	}
	path = filepath.Join(t.TempDir(), "key")
	check(t, WriteSecret(path, []byte("secret")))
	held, err := os.Open(path)
	check(t, err)
	t.Cleanup(func() { check(t, held.Close()) })
	write := exec.Command("strace", append(more, "-f", "-P", filepath.Dir(path), "-P", path, "-e", "trace=fsync,linkat,renameat2", "-e", "inject=fsync:"+fault, os.Args[0], "-test.run=^TestWritesTheSecretThatItIsGiven$")...)
	write.Env = append(os.Environ(), "SECRET_TO_WRITE="+path)
	output, err := write.CombinedOutput()
	if now, _ := os.ReadFile(path); err == nil || string(now) != "next" {
		t.Fatalf("the fault has missed: %v, %s", err, output)
	}
	return path, func() []byte { left, _ := io.ReadAll(io.NewSectionReader(held, 0, 100)); return left }
}

func TestASecretIsOverwrittenOnceItsSuccessorIsOnDiskAndNoSooner(t *testing.T) {
	for _, fault := range []string{"error=EIO", "signal=KILL"} {
		for name, next := range map[string]func(string) error{"tidied": EraseUnfinished, "erased": Erase} {
			t.Run(fault+" "+name, func(t *testing.T) {
				path, blocks := replaceUnder(t, fault)
				if string(blocks()) != "secret" {
					t.Errorf("the only copy that the disk may name holds %q", blocks())
				}
				if check(t, next(path)); !Erased(blocks()) {
					t.Errorf("its blocks still hold %q", blocks())
				}
			})
		}
	}
}

func TestAnUpdateLeavesNothingInThePlaceOfAFolderThatGoesMeanwhile(t *testing.T) {
	volume := filepath.Join(t.TempDir(), "volume")
	path := filepath.Join(volume, "key")
	check(t, WriteSecret(path, []byte("secret")))
	err := UpdateInPlace(t.Context(), path, func([]byte) ([]byte, error) {
		check(t, os.Rename(volume, volume+"-out"), os.Mkdir(volume, 0o700)) // the mount point stays
		return []byte("next"), nil
	})
	if left, _ := os.ReadDir(volume); err == nil || len(left) > 0 {
		t.Errorf("it gave %v, and left %v", err, left)
	}
}
