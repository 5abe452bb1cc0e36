//go:build knownbugs

package inbox

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The inbox has received the same bytes as from a caller that still waits.
func TestKnownBugClosedCallTakesEffect(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "tip"))
	deliver := r.giveUp(func(ctx context.Context, far *Remote) error {
		_, err := far.Reply(ctx, source.State().ID(), []byte("Come at six."), "six")
		return err
	})
	if deliver(); r.summary(source.State().ID()).Replies > 0 {
		t.Error("the closed call has saved its reply")
	}
}

// The inbox has seen the same calls as from a service that died before it acted.
func TestKnownBugServiceActsTwice(t *testing.T) {
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	check(r.send(r.source(), "pay"))
	actions := 0
	for range 2 { // each run acts, and dies before it acknowledges
		actions += len(must(r.remote().Next(r.ctx, "desk", Step{})))
	}
	if actions > 1 {
		t.Errorf("the service has acted %d times", actions)
	}
}
