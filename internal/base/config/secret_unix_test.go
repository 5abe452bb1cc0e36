//go:build unix

package config

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestReadingASecretThroughALinkErasesItsEarlierVersion(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "link")
	leftover := newUnfinished(target)
	if err := errors.Join(os.WriteFile(target, []byte("new"), 0o600), os.WriteFile(leftover, []byte("old"), 0o600), os.Symlink(target, link)); err != nil {
		t.Fatal(err)
	}
	if text, err := ReadSecret(link); text != "new" || !IsMissing(leftover) {
		t.Errorf("it read %q, and may have left the old one: %v", text, err)
	}
}
