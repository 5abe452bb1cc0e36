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

func TestKnownBugOldCopyIsNotToldOfALostFile(t *testing.T) {
	r := newResender(t)
	old := stored(r.stream)
	r.backUp()
	r.attach("report")
	r.stream, _ = r.comeBack(old)
	if loss := r.after(r.restore); loss.Files == 0 && !loss.EarlierFiles {
		t.Errorf("a saved file is gone, and the old copy was told %#v", loss)
	}
}
