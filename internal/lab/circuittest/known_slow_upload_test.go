//go:build knownbugs

package circuittest

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/lab/netem"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
)

// The file needs 75 s of a line of 16 kbit/s, and gets four times that.
func TestKnownBugSlowUploadStallsOverTLS(t *testing.T) {
	t.Parallel()
	inHotspot(t, true, func(t *testing.T, h *hotspot, s *client.Session) {
		const size, patience = 150_000, 5 * time.Minute
		address, line := h.n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn }), h.tcpLines[0]
		connect := func(ctx context.Context, hostPort string) (net.Conn, error) { return s.Connect(ctx, hostPort) }
		stream := message.OpenAt(t.Context(), message.NewState(address, time.Now()), message.Route{Dial: connect, KeepAlive: client.DefaultKeepAlive})
		defer stream.Close()
		testkit.Must(0, testkit.Must(stream.Send(t.Context(), []byte("hello"))).Wait(t.Context()))
		for _, way := range []*netem.Line{line.Up, line.Down} {
			way.Change(func(c *netem.Conditions) { c.Mbit, c.Buffer = 0.016, time.Second })
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		if err := stream.Attach(ctx, message.Attachment{Content: bytes.NewReader(randomBytes(size)), Size: size}); err != nil {
			t.Errorf("%d bytes are not saved within %v, though the line has carried %d: %v", size, patience, line.Up.TakeCounters().Bytes, err)
		}
	})
}
