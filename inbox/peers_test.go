//go:build unix

package inbox

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

func TestAProcessWhoseStoreHangsDoesNotLookConnected(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	conn := r.rawHello(r.newState())
	defer conn.Close()
	r.expect(conn, message.KindMark, message.KindWelcome)
	r.eventually("an announcement has come back", func() bool { return time.Since(*r.peers.echoedAt[0].Load()) < round/4 })
	r.peers.echoedAt[0].Store(new(time.Now().Add(-missedRounds * round)))
	check(message.WriteFrames(conn, message.Frame{Kind: message.KindPing}))
	if kind, _, err := message.ReadFrame(conn, anyFrame); kind != message.KindPong || !r.peers.echoes(0) {
		t.Errorf("got kind %d, %v, before the store had answered again", kind, err)
	}
}
