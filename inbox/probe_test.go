package inbox

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

func TestAnAuthoritysProbeIsAnsweredWithinItsLimit(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	raw := must(r.dial(r.ctx))
	defer raw.Close()
	if key, err := message.Identify(r.ctx, raw); err != nil || key != r.identity.ID() {
		t.Errorf("identified as %v, %v", key, err)
	}
	offered := must(message.FetchPrekey(must(r.dial(r.ctx)), time.Now()))
	for _, prekey := range []*message.Prekey{nil, message.PrekeyFor([][]byte{offered}, r.identity.ID(), "", time.Now())} {
		for _, probe := range []message.Probe{{Up: message.MaxProbeSize, Down: 100}, {Up: 1, Down: message.MaxProbeSize}, {Up: 300, Down: 100}} {
			conn := must(r.dial(r.ctx))
			if err := probe.SendAsSource(r.ctx, conn, r.identity.ID(), prekey); err != nil {
				t.Errorf("%+v, with a prekey %v: %v", probe, prekey != nil, err)
			}
			conn.Close()
		}
	}
	conn := must(message.Handshake(r.ctx, must(r.dial(r.ctx)), r.identity.ID()))
	defer conn.Close()
	check(message.WriteFrames(conn, message.Frame{Kind: message.KindProbe, Fields: message.Probe{Down: message.MaxProbeSize + 1}}))
	if err := refusalOn(conn); !errors.Is(err, message.ErrTooLarge) {
		t.Errorf("a probe past the limit: %v", err)
	}
}
