package lanternpost

import (
	"errors"
	"testing"
)

// closingCircuit calls beforeClose at the last moment at which it still takes bytes.
type closingCircuit struct {
	circuitConn
	beforeClose func()
	queued      int
}

func (c *closingCircuit) Write(p []byte) (int, error) {
	c.queued += len(p)
	return len(p), nil
}

func (c *closingCircuit) Close() error {
	c.beforeClose()
	return nil
}

// The Client has found no write under way, and so chosen a clean end, which could pass off a part of this one as whole.
func TestAWriteThatBeginsAsItsClientClosesQueuesNothing(t *testing.T) {
	circuit := &closingCircuit{}
	conn := &Conn{circuit: circuit}
	conn.connected.Store(true)
	var err error
	circuit.beforeClose = func() { _, err = conn.Write([]byte("late")) }
	if _ = (adoptedConn{conn}).Close(); !errors.Is(err, ErrClosed) || circuit.queued != 0 {
		t.Errorf("the write queued %d bytes, and returned %v", circuit.queued, err)
	}
}
