package inbox

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message/sourceside"
)

// failing is content whose every read fails, with nothing or with all that was asked for.
type failing struct{ whole bool }

var errUnreadable = errors.New("the permission was revoked")

func (f failing) ReadAt(p []byte, _ int64) (int, error) {
	if f.whole {
		return len(p), errUnreadable
	}
	return 0, errUnreadable
}

func TestContentThatCannotBeReadIsNotSaved(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	r.wantError(source.Attach(r.ctx, sourceside.Attachment{Name: "empty", Content: failing{}}), sourceside.ErrRefused, errUnreadable)
	r.wantError(source.Attach(r.ctx, sourceside.Attachment{Name: "spoilt", Content: failing{true}, Size: 10}), sourceside.ErrRefused, errUnreadable)
	r.wantTexts()
}

// counted is a connection that keeps count of those that are open.
type counted struct {
	net.Conn
	closed func()
}

func (c counted) Close() error {
	c.closed()
	return c.Conn.Close()
}

func TestTransfersTakeTurns(t *testing.T) {
	const files, mostAtOnce = 64, 8
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	var open, excess atomic.Int32
	source := r.resumeVia(r.newState(), func(ctx context.Context) (net.Conn, error) {
		conn, err := r.dial(ctx)
		if err == nil && open.Add(1) > 1+2*mostAtOnce { // with room for those that a stalled test lets in
			excess.Add(1)
		}
		return counted{conn, sync.OnceFunc(func() { open.Add(-1) })}, err
	})
	var uploads sync.WaitGroup
	for i := range files {
		uploads.Go(func() { check(source.Attach(r.ctx, file(fmt.Sprint(i), noise(100_000), ""))) })
	}
	if uploads.Wait(); excess.Load() > 0 || len(r.all()) != files {
		t.Errorf("%d files arrived, over %d connections too many", len(r.all()), excess.Load())
	}
}

func TestUploadsThatWaitForTheirContentLetOthersPass(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source, open := r.source(), make(chan struct{})
	var uploads sync.WaitGroup
	for i := range 20 {
		upload := file(fmt.Sprint(i), noise(10+i%2*sourceside.SmallFile), "")
		upload.Content = gated{upload.Content, open}
		uploads.Go(func() { check(source.Attach(r.ctx, upload)) })
	}
	r.eventually("all have connected", func() bool { return r.connections(source) > 11 })
	check(source.Attach(r.ctx, file("first", noise(10), "")))
	close(open)
	if uploads.Wait(); len(r.all()) != 21 {
		t.Errorf("the inbox holds %q", r.contents())
	}
}

func (r *rig) connections(source *sourceside.Stream) int {
	id := source.State().ID()
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.sessions[id])
}

func TestANewKeyIsNeverTakenBack(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(Init(dir, InitOptions{Address: "inbox.test:1"}))
	r := newRig(t, onDisk(vfs.NewMem()), Config{Dir: dir})
	useKey := func() {
		r.identity = must(keys.Load(filepath.Join(dir, keyFile)))
		r.restart()
	}
	useKey()
	source := r.source()
	check(errors.Join(r.send(source, "one"), source.Close()))
	old := stored(source)
	address := must(RotateKey(dir))
	useKey()

	// Only the upload gets through.
	var dials atomic.Int32
	source = r.resumeVia(old, func(ctx context.Context) (net.Conn, error) {
		if dials.Add(1) == 1 {
			<-ctx.Done()
		}
		return r.dial(ctx)
	})
	r.eventually("the stream dials", func() bool { return dials.Load() == 1 })
	check(source.Attach(r.ctx, file("a.pdf", noise(10), "")))
	for name, state := range map[string]sourceside.State{"the stream": stored(source), "a file that it changes": applied(old, old, stored(source)), "a file that an older copy changes": applied(stored(source), old, old)} {
		if state.Inbox.String() != address {
			t.Errorf("%s has the old key", name)
		}
	}
}
