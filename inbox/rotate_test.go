package inbox

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

func TestStreamsOutliveAChangeOfKey(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	published := must(message.ParseAddress(must(Init(dir, InitOptions{Address: "inbox.test:1"}))))
	r := newRig(t, onDisk(vfs.NewMem()), Config{Dir: dir})
	useKey := func() {
		r.identity = must(keys.Load(filepath.Join(dir, keyFile)))
		r.restart()
	}
	useKey()
	thief := newRig(t, onDisk(vfs.NewMem()), Config{})
	thief.identity = r.identity
	thief.restart()
	source, away := r.source(), r.source()
	check(r.send(away, "away"))
	check(away.Close())

	var address string
	for range 2 {
		check(r.config.handOver(keys.Generate().ID())) // a rotation that was interrupted
		address = must(RotateKey(dir))
		useKey()
		check(r.send(source, "here"))
	}
	back := r.resume(stored(away))
	check(r.send(back, "back"))
	if got := stored(back).Inbox; got.String() != address || got.Key == published.Key {
		t.Errorf("the source knows the inbox as %v", got)
	}
	r.wantTexts("away", "here", "here", "back")

	// Having moved on, it no longer accepts the first key.
	_, err := message.Handshake(r.ctx, must(thief.dial(r.ctx)), stored(back).Inbox.Key)
	r.wantError(err, message.ErrWrongInbox)

	check(os.WriteFile(filepath.Join(dir, successionFile), nil, 0o600))
	if _, err := Open(r.ctx, Config{Dir: dir}); err == nil {
		t.Error("an emptied succession was accepted")
	}
}

func TestARotationErasesWhatKilledOnesLeft(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(Init(dir, InitOptions{Address: "inbox.test:1"}))
	must(RotateKey(dir))
	storeKey := must(keys.Load(filepath.Join(dir, storeKeyFile)))
	for _, name := range []string{keyFile, keyFile + ".next", storeKeyFile, successionFile} {
		check(os.WriteFile(filepath.Join(dir, "."+name+".1.unfinished"), []byte("a key"), 0o600))
	}
	check(os.Link(filepath.Join(dir, storeKeyFile), filepath.Join(dir, "."+storeKeyFile+".2.unfinished"))) // killed just as it had named it
	must(RotateKey(dir))
	if left := must(filepath.Glob(filepath.Join(dir, ".*"))); left != nil {
		t.Errorf("left: %q", left)
	}
	if must(keys.Load(filepath.Join(dir, storeKeyFile))).ID() != storeKey.ID() {
		t.Error("the store's key has changed")
	}
}

func TestStreamsFollowAChangeOfAddress(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{MoveTo: "New.test:2"})
	var reachable atomic.Value
	visit := func(state message.State, place string) message.State {
		reachable.Store(place)
		source := message.OpenAt(r.ctx, state, message.Route{Dial: func(ctx context.Context, hostPort string) (net.Conn, error) {
			if hostPort != reachable.Load() {
				return nil, errCut
			}
			return r.dial(ctx)
		}})
		defer source.Close()
		check(r.send(source, place))
		check(source.Attach(r.ctx, file("a", nil, "")))
		return stored(source)
	}
	// The new place does not work yet at the second visit.
	state := visit(visit(r.newState(), "inbox.test:1"), "inbox.test:1")
	if state = visit(state, "new.test:2"); state.Inbox.HostPort != "new.test:2" || state.Former != "" {
		t.Errorf("the source knows %s and %q", state.Inbox.HostPort, state.Former)
	}
}

func TestARefusedStreamLearnsTheNewAddress(t *testing.T) {
	t.Parallel()
	for _, refusal := range []message.Code{message.ErrLost, message.ErrQuota} {
		t.Run(refusal.Error(), func(t *testing.T) {
			r := newRestorable(t)
			source := r.source()
			check(r.send(source, "one"))
			r.backUp()
			check(r.send(source, string(noise(100_000))))
			check(source.Close())
			r.config.MoveTo, r.config.Quota = "new.test:2", 50_000
			if refusal == message.ErrLost {
				r.restore()
			} else {
				r.restart()
			}
			queued := make(chan struct{})
			source = r.resumeVia(stored(source), func(ctx context.Context) (net.Conn, error) {
				<-queued
				return r.dial(ctx)
			})
			delivery := must(source.Send(r.ctx, []byte("two"))) // it travels with the hello, so no welcome comes first
			close(queued)
			r.wantError(delivery.Wait(r.ctx), refusal)
			if state := stored(source); state.Inbox.HostPort != "new.test:2" || state.Former != "inbox.test:1" {
				t.Errorf("the source knows %s and %q", state.Inbox.HostPort, state.Former)
			}
		})
	}
}
