//go:build knownbugs

package lanternpost_test

import (
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/lab/testkit"
)

func TestKnownBugLongNameStopsSending(t *testing.T) {
	p := newSealedPost(t)
	p.cfg.Path = filepath.Join(p.home, strings.Repeat("a", 205))
	if err := p.open().Send(testkit.Context(t), p.onDisk("tip", 10), nil); err != nil {
		t.Error(err)
	}
}
