package sourceside

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

// ackingCircuit has an exit that takes each write at once, in cells that count as full.
type ackingCircuit struct {
	net.Conn
	direct
	carried atomic.Uint64
}

func (c *ackingCircuit) Carried() uint64 { return c.carried.Load() }

func (c *ackingCircuit) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.carried.Add(uint64(n))
	return n, err
}

func (c *ackingCircuit) Write(p []byte) (int, error) {
	const cell = 1350
	n, err := c.Conn.Write(p)
	c.carried.Add(uint64((n + cell - 1) / cell * cell))
	return n, err
}

// onHangingInbox returns a stream whose first connection has had its only receipt.
func onHangingInbox(t *testing.T) *Stream {
	identity := keys.Generate()
	server, _ := inboxAt(t, identity, "")
	inbox := &script{answer: func(circuit int, position message.Position) []message.Frame {
		if circuit == 1 && position.Number > 1 {
			return nil
		}
		return receipt(circuit, position)
	}}
	var dials atomic.Int32
	stream := Open(t.Context(), NewState(message.Address{Key: identity.ID(), HostPort: "inbox.test:1"}, time.Now()), func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go inbox.serve(server, delay(far), int(dials.Add(1)))
		return &ackingCircuit{Conn: near}, nil
	})
	t.Cleanup(func() {
		stream.Close()
		time.Sleep(time.Minute) // for the writes in flight
	})
	timeToSave(t, stream)
	return stream
}

func TestLaterMessagesDoNotHoldAStreamOnAHungInbox(t *testing.T) {
	for _, size := range []int{5, 2000, 20_000} {
		synctest.Test(t, func(t *testing.T) {
			stream := onHangingInbox(t)
			for second := range 45 {
				_, _ = stream.Send(t.Context(), make([]byte, size))
				if time.Sleep(time.Second); second == 15 && connected(stream) {
					t.Errorf("with messages of %d bytes, the stream claims to be connected", size)
				}
			}
			if saved := stream.State().Saved.Number; saved < 40 {
				t.Errorf("of the messages of %d bytes, %d are saved", size, saved)
			}
		})
	}
}

func TestSlowChatDoesNotHoldALongMessageOnAHungInbox(t *testing.T) {
	for _, size := range []int{10_000, 200_000} {
		synctest.Test(t, func(t *testing.T) {
			stream := onHangingInbox(t)
			long, _ := stream.Send(t.Context(), make([]byte, size))
			for range 4 {
				time.Sleep(10 * time.Second)
				_, _ = stream.Send(t.Context(), []byte("chat"))
			}
			if !long.settled() {
				t.Errorf("a message of %d bytes is still waiting", size)
			}
		})
	}
}
