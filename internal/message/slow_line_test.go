package message

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
)

// line is a path whose circuits all share one term, as successors do.
type line struct {
	began   time.Time
	perByte func(circuit int) time.Duration // after the handshake
	cut     atomic.Bool
	dials   atomic.Int32
}

type slowCircuit struct {
	net.Conn
	direct
	line    *line
	number  int
	carried atomic.Uint64
}

func (c *slowCircuit) Carried() uint64 { return c.carried.Load() }
func (c *slowCircuit) Expired() bool   { return time.Since(c.line.began) > 12*time.Minute }

func (c *slowCircuit) Problem() error {
	if c.line.cut.Load() {
		return reason.EntryLost
	}
	return nil
}

// farEnd is the inbox's end of a slowCircuit, which sets the pace both ways.
type farEnd struct {
	net.Conn
	circuit *slowCircuit
}

const cellSize, handshakeSize = 500, 8 << 10

func (e farEnd) carry(bytes int) {
	for e.circuit.line.cut.Load() {
		time.Sleep(time.Second)
	}
	if e.circuit.carried.Add(uint64(bytes)) > handshakeSize {
		time.Sleep(time.Duration(bytes) * e.circuit.line.perByte(e.circuit.number))
	}
}

func (e farEnd) Read(p []byte) (int, error) {
	n, err := e.Conn.Read(p[:min(len(p), cellSize)])
	e.carry(n)
	return n, err
}

func (e farEnd) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; rest = rest[min(len(rest), cellSize):] {
		n, err := e.Conn.Write(rest[:min(len(rest), cellSize)])
		if e.carry(n); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (l *line) open(t *testing.T, inbox *script) *Stream {
	l.began = time.Now()
	identity := keys.Generate()
	server, _ := newServer(t, identity)
	stream := Open(t.Context(), NewState(Address{identity.ID(), "inbox.test:1"}, time.Now()), func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		circuit := &slowCircuit{Conn: near, line: l, number: int(l.dials.Add(1))}
		go inbox.serve(server, delay(farEnd{far, circuit}), circuit.number)
		return circuit, nil
	})
	t.Cleanup(func() {
		stream.Close()
		time.Sleep(time.Hour) // for the writes in flight
	})
	return stream
}

func TestALongMessageArrivesAfterTheTerm(t *testing.T) {
	for name, test := range map[string]struct {
		size      int
		perByte   []time.Duration // of each circuit, and the last of all later ones
		mostDials int32
		within    time.Duration
	}{
		"at 64 kbit/s":               {MaxSize, []time.Duration{125 * time.Microsecond}, 2, 10 * time.Minute},
		"at 1 kbit/s":                {100_000, []time.Duration{8 * time.Millisecond}, 4, 20 * time.Minute},
		"past an exit that trickles": {100_000, []time.Duration{20 * time.Millisecond, 0}, 3, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				path := &line{perByte: func(circuit int) time.Duration { return test.perByte[min(circuit, len(test.perByte))-1] }}
				stream := path.open(t, &script{answer: receipt})
				timeToSave(t, stream)
				time.Sleep(13 * time.Minute)
				ctx, cancel := context.WithTimeout(t.Context(), test.within)
				defer cancel()
				_, _ = stream.Send(ctx, make([]byte, test.size))
				if err := stream.Flush(ctx); err != nil || path.dials.Load() > test.mostDials {
					t.Errorf("after %d dials: %v", path.dials.Load(), err)
				}
			})
		})
	}
}

func TestTheStatusMendsWhileALongReplyFlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := &line{perByte: func(int) time.Duration { return 50 * time.Microsecond }}
		stream := path.open(t, &script{greet: func(_ int, conn net.Conn) {
			long := reply(1)
			long.Payload = make([]byte, 1_000_000)
			_ = WriteFrames(conn, Frame{Kind: KindWelcome, Fields: Welcome{Replies: 1}, Payload: names}, long)
		}})
		time.Sleep(4 * time.Second)
		path.cut.Store(true)
		if time.Sleep(10 * time.Second); connected(stream) {
			t.Error("the stream claims to be connected")
		}
		path.cut.Store(false)
		if time.Sleep(2*watchPeriod + time.Second); !connected(stream) {
			t.Error("the stream is called down, though its reply flows")
		}
	})
}
