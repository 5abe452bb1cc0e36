package message

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
)

// gappedCircuit asks for a gap between writes, and counts them.
type gappedCircuit struct {
	net.Conn
	direct
	gap    time.Duration
	writes *atomic.Int32
}

func (c gappedCircuit) WriteGap() time.Duration { return c.gap }

func (c gappedCircuit) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestOnlyABurstOfSmallMessagesWaitsForTheCircuitsGap(t *testing.T) {
	const burst, apart = 40, 50 * time.Millisecond
	for gap, writes := range map[time.Duration]int32{0: burst, 475 * time.Millisecond: 6} {
		synctest.Test(t, func(t *testing.T) {
			identity := keys.Generate()
			server, _ := newServer(t, identity)
			inbox, written := &script{answer: receipt}, new(atomic.Int32)
			stream := Open(t.Context(), NewState(Address{identity.ID(), "inbox.test:1"}, time.Now()), func(context.Context) (net.Conn, error) {
				near, far := net.Pipe()
				go inbox.serve(server, delay(far), 1)
				return gappedCircuit{Conn: near, gap: gap, writes: written}, nil
			})
			defer time.Sleep(time.Minute) // for the writes in flight
			defer stream.Close()
			timeToSave(t, stream)
			time.Sleep(2 * time.Second)
			if lone := timeToSave(t, stream); lone != roundTrip {
				t.Errorf("with a gap of %v, a lone message took %v", gap, lone)
			}
			time.Sleep(2 * time.Second)
			written.Store(0)
			for range burst {
				send(t, stream)
				time.Sleep(apart)
			}
			time.Sleep(gap + roundTrip)
			if saved := stream.State().Saved.Number; written.Load() != writes || saved != 2+burst {
				t.Errorf("with a gap of %v, the burst took %d writes, and %d messages are saved", gap, written.Load(), saved)
			}
		})
	}
}
