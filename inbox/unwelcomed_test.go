package inbox

import (
	"path/filepath"
	"testing"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

// An inbox sends no welcome if it refuses part of a connection's first batch.
func TestAReceiptWithoutAWelcomeHidesNoLaterLoss(t *testing.T) {
	t.Parallel()
	r := newRestorableWith(t, Config{Quota: 2000})
	state := r.asker()
	r.backUp()
	conn := r.helloWith(state, showing(), messageFrame([]byte("fits")), messageFrame(noise(3000)))
	change := r.expect(conn, message.KindMark)
	check(awaitFrame(conn, message.KindReceipt)) // after a welcome only if the two messages were saved apart
	r.wantError(refusalOn(conn), message.ErrQuota)
	r.restore()
	r.wantError(refusalOn(r.helloWith(state, showing(change.Newest))), message.ErrRecall)
}

func TestARefusedStreamTakesTheInboxsNewKey(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(Init(dir, InitOptions{Address: "inbox.test:1"}))
	r := newRestorableWith(t, Config{Dir: dir})
	r.identity = must(keys.Load(filepath.Join(dir, keyFile)))
	r.restart()
	r.backUp()
	state := r.asker()
	address := must(RotateKey(dir))
	r.identity = must(keys.Load(filepath.Join(dir, keyFile)))
	r.restore()
	source := r.resume(state)
	_, err := source.Welcome(r.ctx)
	if r.wantError(err, message.ErrLost); source.State().Inbox.String() != address {
		t.Error("the stream has the old key")
	}
}
