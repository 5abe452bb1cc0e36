package message

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"lanternpost/internal/base/keys"
)

// Circuit is all that a stream asks of a connection through an exit, beside its bytes. Its methods may be called with the stream's lock held.
type Circuit interface {
	// Carried counts the bytes that have reached the exit or come from it.
	Carried() uint64
	// Outstanding is how much that will grow by once the exit has all that is written.
	Outstanding() int
	// Problem says what the circuit is waiting for, or is nil if its path works.
	Problem() error
	// Severed reports whether the middles say that they cannot reach the exit.
	Severed() bool
	// Repairing reports whether bytes from the exit wait behind some that the path has lost.
	Repairing() bool
	// Expired reports whether new traffic belongs on another circuit.
	Expired() bool
	// Exit names the exit, and says whether the network offers no other.
	Exit() (id keys.ID, only bool)
	// ExitIsFull reports whether the exit has refused the circuit for load.
	ExitIsFull() bool
	// OnDeserted has notify called when the exit seems to be gone. notify must not block.
	OnDeserted(notify func())
	// OnWarned does the same when the exit says that the inbox's process seems silent.
	OnWarned(notify func())

	// Ask tests the path, which may have died with nothing of ours on it.
	Ask()
	// Converse says whether the writes that follow are of small messages.
	Converse(small bool)
	// WriteGap is how long a conversation should leave between such writes, which is zero unless the path lacks CPU.
	WriteGap() time.Duration
	// Worked says that the inbox has answered through the circuit.
	Worked()
	// Failed says that it has not, or wrongly. That decides the successor's entry and exit.
	Failed()

	// Succession returns the context in which to dial a successor.
	Succession(context.Context) context.Context
	// Handover returns that for the circuit of the next term.
	Handover(context.Context) context.Context
	// Abort ends the circuit at once, and drops what it has not delivered.
	Abort()
	// Keep makes the circuit outlive this connection, for as long as the context lasts. A later dial may return it.
	Keep(context.Context)
	// Lend says that its next connection has no other circuit to turn to.
	Lend()
}

// direct stands for the Circuit of a connection that has none.
type direct struct{}

func (direct) Carried() uint64                                { return 0 }
func (direct) Outstanding() int                               { return 0 }
func (direct) Problem() error                                 { return nil }
func (direct) Severed() bool                                  { return false }
func (direct) Repairing() bool                                { return false }
func (direct) Expired() bool                                  { return false }
func (direct) Exit() (keys.ID, bool)                          { return keys.ID{}, true }
func (direct) ExitIsFull() bool                               { return false }
func (direct) OnDeserted(func())                              {}
func (direct) OnWarned(func())                                {}
func (direct) Ask()                                           {}
func (direct) Converse(bool)                                  {}
func (direct) WriteGap() time.Duration                        { return 0 }
func (direct) Worked()                                        {}
func (direct) Failed()                                        {}
func (direct) Succession(ctx context.Context) context.Context { return ctx }
func (direct) Handover(ctx context.Context) context.Context   { return ctx }
func (direct) Abort()                                         {}
func (direct) Keep(context.Context)                           {}
func (direct) Lend()                                          {}

// countedConn is a connection whose reads are counted.
type countedConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}
