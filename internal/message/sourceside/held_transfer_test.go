package sourceside

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/message"
)

// lostCircuit has an exit that can die with only standbys, which are no witnesses, to say so.
type lostCircuit struct {
	net.Conn
	direct
	dead *atomic.Bool
}

func (c lostCircuit) Severed() bool { return c.dead.Load() }

func (c lostCircuit) Problem() error {
	if c.dead.Load() {
		return reason.PathLost
	}
	return nil
}

func TestALongMessageDoesNotWaitForTheLeaseOfADeadExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity := keys.Generate()
		server, _ := inboxAt(t, identity, "")
		var dead atomic.Bool
		inbox := &script{answer: func(circuit int, position message.Position) []message.Frame {
			if circuit == 1 && dead.Load() {
				return nil
			}
			return receipt(circuit, position)
		}}
		var dials atomic.Int32
		stream := Open(t.Context(), NewState(message.Address{Key: identity.ID(), HostPort: "inbox.test:1"}, time.Now()), func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			number := int(dials.Add(1))
			go inbox.serve(server, delay(far), number)
			if number == 1 {
				return lostCircuit{Conn: near, dead: &dead}, nil
			}
			return near, nil
		})
		defer time.Sleep(time.Minute) // for the writes in flight
		defer stream.Close()
		timeToSave(t, stream)
		dead.Store(true)
		_, _ = stream.Send(t.Context(), make([]byte, 10_000))
		if time.Sleep(longPatience + watchPeriod); stream.State().Saved.Number != 2 {
			t.Error("the message still waits")
		}
	})
}
