package inbox

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

// An inbox sends no welcome if it refuses part of a connection's first batch. The state then moves as by Adopt.
func TestAReceiptWithoutAWelcomeHidesNoLaterLoss(t *testing.T) {
	r := newRestorable(t)
	source := r.source()
	check(r.send(source, "one"))
	r.backUp()
	check(errors.Join(r.send(source, "two"), source.Close()))
	r.restore()
	source = r.resume(stored(source))
	_, err := source.Welcome(r.ctx)
	r.wantError(err, message.ErrLost)
	state := stored(source)
	source = r.resume(state)
	check(errors.Join(r.send(source, "three"), source.Close()))
	state.Adopt(stored(source).Saved)
	r.restore()
	if _, loss := r.comeBack(state); loss.LastMessage != 3 {
		t.Errorf("the source was told %+v", loss)
	}
}

func TestARefusedStreamTakesTheInboxsNewKey(t *testing.T) {
	dir := t.TempDir()
	must(Init(dir, InitOptions{Address: "inbox.test:1"}))
	r := newRig(t, onDisk(vfs.NewMem()), Config{Dir: dir})
	r.identity = must(keys.Load(filepath.Join(dir, keyFile)))
	state := r.newState()
	state.Saved.Number = 1 // which the inbox lacks
	address := must(RotateKey(dir))
	r.identity = must(keys.Load(filepath.Join(dir, keyFile)))
	r.restart()
	source := r.resume(state)
	_, err := source.Welcome(r.ctx)
	if r.wantError(err, message.ErrLost); source.State().Inbox.String() != address {
		t.Error("the stream has the old key")
	}
}
