//go:build knownbugs

package inbox

import (
	"slices"
	"testing"
)

func TestKnownBugOldCopySkipsAfterTwoRestores(t *testing.T) {
	r := newRestorable(t)
	old := r.asker()
	r.backUp()
	r.postMany(old.ID(), 1, "first")
	r.takeAll(r.resume(old))
	forward := r.snapshot()
	r.restore()
	r.postMany(old.ID(), 1, "rival")
	source := r.resume(old)
	r.takeAll(source)
	forward()
	source, _ = r.comeBack(stored(source))
	if got := r.takeAll(source); !slices.Equal(got, []string{"first"}) {
		t.Errorf("the old copy got %q", got)
	}
}
