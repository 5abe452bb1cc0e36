//go:build knownbugs

package inbox

import (
	"bytes"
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

// The inbox has seen the same as if the service's own database had gone back too.
func TestKnownBugServiceActsTwiceBesideAReadableOldStore(t *testing.T) {
	m := newMovingInbox(t, InitOptions{})
	check(m.send(m.source(), "pay"))
	var backup bytes.Buffer
	m.backUpTo(&backup)
	must(m.Next(m.ctx, "desk", Step{Ack: Refs(must(m.Next(m.ctx, "desk", Step{})))}))
	m.stopAll()
	m.exchange("store.old", "")
	m.restoreAll(backup.Bytes())
	m.runAsFound()
	check(m.resumeAs(WentBackSendReplies))
	if len(must(m.Next(m.ctx, "desk", Step{}))) > 0 {
		t.Error("the service gets a message again whose acknowledgement the old store has")
	}
}
