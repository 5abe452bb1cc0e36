package keys

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestKeyFile(t *testing.T) {
	path, identity := filepath.Join(t.TempDir(), "identity.key"), FromSeed([32]byte{0xaa, 0xbb})
	if _, err := Load(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("missing file: %v", err)
	}
	if err := identity.Save(path); err != nil {
		t.Fatal(err)
	}
	if err := Generate().Save(path); !errors.Is(err, fs.ErrExist) {
		t.Errorf("saving over a key: %v", err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("mode: %v, %v", info, err)
	}
	saved, _ := os.ReadFile(path)
	clean := string(saved)
	for text, valid := range map[string]bool{
		clean: true,
		"\uFEFF" + strings.ReplaceAll(clean, "\n", "\r\n\r\n"): true,
		strings.ToUpper(clean):                                 true,
		strings.Replace(clean, "aabb", "aabc", 1):              false,
		strings.Replace(clean, "v1", "v2", 1):                  false,
		clean[:60]:                                             false,
		"":                                                     false,
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		loaded, err := Load(path)
		if valid != (err == nil) || valid && loaded.ID() != identity.ID() {
			t.Errorf("%q: %v", text, err)
		}
		if err != nil && strings.Contains(err.Error(), "aab") {
			t.Errorf("the error shows the key: %v", err)
		}
	}
}

func FuzzKeyFile(f *testing.F) {
	f.Add(fileTag + " " + strings.Repeat("00", 32) + " " + FromSeed([32]byte{}).ID().String())
	f.Fuzz(func(t *testing.T, text string) {
		if identity := parseFile(text); identity != nil && !strings.Contains(strings.ToLower(text), identity.ID().String()) {
			t.Errorf("%q gave an identity that it does not name", text)
		}
	})
}
