package inbox

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

func TestAProcessThatIsTooFullToReadIsNotSilent(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	r.onAnnounce(0, presence{name: "other", place: "other.test:1", room: 1}.String())
	conn := r.rawHello(r.newState())
	defer conn.Close()
	r.expect(conn, message.KindMark, message.KindWelcome)
	for part := int64(1 << 40); part > 0; part /= 2 {
		if r.transit.chatIn.TryAcquire(part) {
			defer r.transit.chatIn.Release(part)
		}
	}
	check(message.WriteFrames(conn, message.Frame{Kind: message.KindMessage, Payload: make([]byte, message.HashSize+1)}))
	r.expect(conn, message.KindPong)
}
