package message

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/testkit"
)

// refusedCircuit has waited for room at its entry until after its term.
type refusedCircuit struct {
	net.Conn
	direct
	heirs *atomic.Int32
}

func (refusedCircuit) Expired() bool  { return true }
func (refusedCircuit) Problem() error { return &reason.Error{Code: reason.Overloaded} }

func (c refusedCircuit) Handover(ctx context.Context) context.Context {
	c.heirs.Add(1)
	return ctx
}

func TestAStreamThatWaitsForRoomClaimsNoHeir(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity := keys.Generate()
		_, prekey := newServer(t, identity)
		var heirs atomic.Int32
		var written atomic.Int64
		stream := OpenAt(t.Context(), NewState(Address{identity.ID(), "inbox.test:1"}, time.Now()), Route{
			Listed: listing(prekey),
			Dial: func(context.Context, string) (net.Conn, error) {
				near, far := net.Pipe()
				go func() { n, _ := io.Copy(io.Discard, far); written.Add(n) }()
				return refusedCircuit{Conn: near, heirs: &heirs}, nil
			},
		})
		testkit.Must(stream.Send(t.Context(), []byte("waiting")))
		time.Sleep(10 * time.Minute)
		stream.Close()
		time.Sleep(time.Minute)
		if heirs.Load() > 0 || written.Load() == 0 {
			t.Errorf("it wrote %d bytes, and claimed %d heirs", written.Load(), heirs.Load())
		}
	})
}
