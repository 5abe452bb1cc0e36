package config

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func TestReplacingASecretSpoilsNoReaderAndNoBackup(t *testing.T) {
	path, secret := filepath.Join(t.TempDir(), "secret"), []byte("the secret")
	write := func() {
		if err := WriteSecret(path, secret); err != nil {
			t.Error(err)
		}
	}
	write()
	if err := os.Link(path, path+".backup"); err != nil {
		t.Fatal(err)
	}
	written := make(chan struct{})
	var readers sync.WaitGroup
	readers.Go(func() {
		for {
			if data, err := ReadFile(path); string(data) != string(secret) {
				t.Errorf("read %q, %v", data, err)
				return
			}
			select {
			case <-written:
				return
			default:
			}
		}
	})
	for range 50 {
		write()
	}
	close(written)
	readers.Wait()
	if backup, err := os.ReadFile(path + ".backup"); string(backup) != string(secret) {
		t.Errorf("the backup holds %q, %v", backup, err)
	}
}
