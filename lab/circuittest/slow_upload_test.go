package circuittest

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/lab/netem"
)

func slowDown(line netem.Duplex, kbit float64, buffer time.Duration) {
	for _, way := range []*netem.Line{line.Up, line.Down} {
		way.Change(func(c *netem.Conditions) { c.Mbit, c.Buffer = kbit/1000, buffer })
	}
}

// welcomedStream has had a receipt.
func welcomedStream(t *testing.T, h *hotspot, s *client.Session) *message.Stream {
	address := h.n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn })
	connect := func(ctx context.Context, hostPort string) (net.Conn, error) { return s.Connect(ctx, hostPort) }
	stream := message.OpenAt(t.Context(), message.NewState(address, time.Now()), message.Route{Dial: connect, KeepAlive: client.DefaultKeepAlive})
	testkit.Must(0, testkit.Must(stream.Send(t.Context(), []byte("hello"))).Wait(t.Context()))
	return stream
}

// uploadSlowly gives a file that needs 75 s of its line four times that.
func uploadSlowly(t *testing.T, h *hotspot, s *client.Session, line netem.Duplex, kbit float64, buffer time.Duration) {
	const patience = 5 * time.Minute
	stream, size := welcomedStream(t, h, s), int(75*kbit*1000/8)
	defer stream.Close()
	slowDown(line, kbit, buffer)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	began := time.Now()
	if err := stream.Attach(ctx, message.Attachment{Content: bytes.NewReader(randomBytes(size)), Size: int64(size)}); err != nil {
		t.Errorf("%d bytes are not saved within %v, though the line has carried %d: %v", size, patience, line.Up.TakeCounters().Bytes, err)
	}
	t.Logf("it took %v", time.Since(began))
}

func TestASlowUploadIsSavedOverTLS(t *testing.T) {
	t.Parallel()
	for range 5 { // one run in five was saved without the fix
		inHotspot(t, true, func(t *testing.T, h *hotspot, s *client.Session) {
			uploadSlowly(t, h, s, h.tcpLines[0], 16, time.Second)
		})
	}
}

func TestASlowUploadDoesNotFillADeepBuffer(t *testing.T) {
	t.Parallel()
	inHotspot(t, false, func(t *testing.T, h *hotspot, s *client.Session) {
		h.tcpLines[0].Up.SetCut(true)
		uploadSlowly(t, h, s, h.udp, 6, 10*time.Second)
	})
}

func TestShortTextsThatShareARecordArriveOnASlowLine(t *testing.T) {
	t.Parallel()
	inHotspot(t, false, func(t *testing.T, h *hotspot, s *client.Session) {
		h.tcpLines[0].Up.SetCut(true)
		stream := welcomedStream(t, h, s)
		defer stream.Close()
		slowDown(h.udp, 4, 10*time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		for range 150 {
			testkit.Must(stream.Send(ctx, randomBytes(200)))
		}
		if err := stream.Flush(ctx); err != nil {
			t.Error(err)
		}
	})
}

func TestASlowLineKeepsNoSpareWithAnAbandonedUpload(t *testing.T) {
	t.Parallel()
	inHotspot(t, false, func(t *testing.T, h *hotspot, s *client.Session) {
		h.tcpLines[0].Up.SetCut(true)
		slowDown(h.udp, 16, 2500*time.Millisecond)
		conn := connect(t, s, h.n.Host(echoStream))
		conn.Keep(t.Context())
		go fill(conn)
		testkit.Must(io.CopyN(io.Discard, conn, 15_000))
		if _ = conn.Close(); conn.Fate() != client.Closed {
			t.Errorf("the circuit is %v, and has %d bytes to send", conn.Fate(), conn.Outstanding())
		}
	})
}
