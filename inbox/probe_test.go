package inbox

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
	"lanternpost/internal/message/encryption"
)

func TestAnAuthoritysProbeIsAnsweredWithinItsLimit(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	raw := must(r.dial(r.ctx))
	defer raw.Close()
	if key, err := encryption.Identify(r.ctx, raw); err != nil || key != r.identity.ID() {
		t.Errorf("identified as %v, %v", key, err)
	}
	offered := must(encryption.FetchPrekey(must(r.dial(r.ctx)), time.Now()))
	for _, prekey := range []*encryption.Prekey{nil, encryption.PrekeyFor([][]byte{offered}, r.identity.ID(), "", time.Now())} {
		for _, probe := range []encryption.Probe{{Up: encryption.MaxProbeSize, Down: 100}, {Up: 1, Down: encryption.MaxProbeSize}, {Up: 300, Down: 100}} {
			conn := must(r.dial(r.ctx))
			if err := probe.SendAsSource(r.ctx, conn, r.identity.ID(), prekey); err != nil {
				t.Errorf("%+v, with a prekey %v: %v", probe, prekey != nil, err)
			}
			conn.Close()
		}
	}
	conn := must(encryption.Handshake(r.ctx, must(r.dial(r.ctx)), r.identity.ID()))
	defer conn.Close()
	check(message.WriteFrames(conn, message.Frame{Kind: message.KindProbe, Fields: encryption.Probe{Down: encryption.MaxProbeSize + 1}}))
	if err := refusalOn(conn); !errors.Is(err, message.ErrTooLarge) {
		t.Errorf("a probe past the limit: %v", err)
	}
}
