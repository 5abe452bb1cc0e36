package testkit

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"testing"
)

// Vectors collects named values, and compares them with a file when the test ends.
// With UPDATE_VECTORS=1 it writes the file instead. It stands in for crypto/rand
// meanwhile, so the test must not be parallel.
type Vectors struct {
	system io.Reader

	mu    sync.Mutex
	draws []string
	text  strings.Builder
}

// NewVectors starts the file at path with a comment.
func NewVectors(t *testing.T, path, comment string) *Vectors {
	v := &Vectors{system: rand.Reader}
	fmt.Fprintf(&v.text, "# %s\n", comment)
	rand.Reader = v
	t.Cleanup(func() {
		rand.Reader = v.system
		if len(v.draws) > 0 {
			t.Errorf("never drawn: %q", v.draws)
		}
		if os.Getenv("UPDATE_VECTORS") != "" && !t.Failed() {
			Must(0, os.WriteFile(path, []byte(v.text.String()), 0o644))
		}
		compareLines(t, path, v.text.String())
	})
	return v
}

func compareLines(t *testing.T, path, made string) {
	saved := strings.ReplaceAll(string(Must(os.ReadFile(path))), "\r\n", "\n")
	want, got := strings.Split(saved, "\n"), strings.Split(made, "\n")
	for i := range min(len(want), len(got)) {
		if want[i] != got[i] {
			t.Errorf("%s:%d: the format has changed; if that is meant, update its page in docs/ and run with UPDATE_VECTORS=1\nwas %s\nnow %s", path, i+1, want[i], got[i])
			return
		}
	}
	if saved != made {
		t.Errorf("%s has %d lines, and the test made %d", path, len(want), len(got))
	}
}

// Drawn returns the bytes that a draw of this name begins with.
func Drawn(name string) [sha256.Size]byte { return sha256.Sum256([]byte(name)) }

// Draw names the next reads from crypto/rand, which are fixed and noted. Others stay random.
func (v *Vectors) Draw(names ...string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.draws = append(v.draws, names...)
}

// Read implements io.Reader, for crypto/rand.
func (v *Vectors) Read(p []byte) (int, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.draws) == 0 {
		return v.system.Read(p)
	}
	drawn := Drawn(v.draws[0])
	n := copy(p, drawn[:])
	fmt.Fprintf(&v.text, "%s = %x\n", v.draws[0], p[:n])
	v.draws = v.draws[1:]
	return n, nil
}

// Note adds a value.
func (v *Vectors) Note(name string, value []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	fmt.Fprintf(&v.text, "%s = %x\n", name, value)
}
