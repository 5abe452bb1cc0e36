package tunnel

import (
	"bytes"
	"context"
	"errors"
	"net"
	"testing"

	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/frame"
)

func TestACrowdBehindOneAddressGetsHalfThePlacesAndThenTheReason(t *testing.T) {
	const places = 2*maxPerSource + 20
	server, addr := startEntry(t, places)
	dial := new(net.Dialer).DialContext
	for range places / 2 {
		defer must(connect(t.Context(), dial, addr, handshakeTimeout)).NetConn().Close()
	}
	if err := Check(t.Context(), dial, addr); !errors.Is(err, ErrCrowded) || server.Stats().RefusedCrowded != 1 {
		t.Errorf("one more: %v, %+v", err, server.Stats())
	}
}

func TestAFrameOfALaterKindIsSkipped(t *testing.T) {
	input := appendFrame([]byte{byte(frame.Datagram) + 1, 0, 3, 'n', 'e', 'w'}, []byte("known"))
	if datagram, err := readFrame(frame.NewReader(bytes.NewReader(input)), func([]byte) {}); string(datagram) != "known" {
		t.Errorf("read %q, %v", datagram, err)
	}
}

// countingConn adds up the bytes that a client sends and receives.
type countingConn struct {
	net.Conn
	sent, received *uint64
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	*c.received += uint64(n)
	return n, err
}

func (c countingConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	*c.sent += uint64(n)
	return n, err
}

func TestHandshakesAreCounted(t *testing.T) {
	server, addr := startEntry(t, 8)
	var sent, received uint64
	for range 5 {
		raw := countingConn{must(net.Dial("tcp", addr.String())), &sent, &received}
		_ = must(connect(t.Context(), func(context.Context, string, string) (net.Conn, error) { return raw, nil }, addr, handshakeTimeout)).NetConn().Close()
	}
	testkit.Eventually(t, "every byte to be counted", func() bool {
		connections, in, out := server.Unrelayed()
		return connections == 5 && in == sent && out >= received && received > 0
	})
}
