package lanternpost

import (
	"errors"
	"testing"
)

// closingCircuit still takes bytes.
type closingCircuit struct {
	circuitConn
	queued int
}

func (c *closingCircuit) Write(p []byte) (int, error) {
	c.queued += len(p)
	return len(p), nil
}

// The Client has found no write under way, and so delivers what is queued.
func TestAWriteThatBeginsAsItsClientClosesQueuesNothing(t *testing.T) {
	circuit := &closingCircuit{}
	conn := &Conn{circuit: circuit}
	conn.connected.Store(true)
	var err error
	write := func() { _, err = conn.Write([]byte("late")) }
	if _ = (adoptedConn{conn, write}).Close(); !errors.Is(err, ErrClosed) || circuit.queued != 0 {
		t.Errorf("the write queued %d bytes, and returned %v", circuit.queued, err)
	}
}
