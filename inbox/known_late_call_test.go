//go:build knownbugs

package inbox

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A request without as_of has the same bytes whenever it arrives.
func TestKnownBugClosedCallTakesEffect(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "old"))
	deliver := r.giveUp(func(ctx context.Context, far *Remote) error {
		return far.delete(ctx, "streams/%s", source.State().ID())
	})
	check(r.send(source, "new"))
	if deliver(); len(r.all()) == 0 {
		t.Error("the closed call has deleted a newer message")
	}
}
