package message

import (
	"slices"
	"sync"
)

// SetPermit has the stream and its transfers call permit just before each write, on any goroutine.
// If it fails, that connection ends with nothing more written. nil permits all.
func (s *Stream) SetPermit(permit func() error) { s.permit.Store(&permit) }

// Recall follows Close, or a failure of the permit. It drops what was written under a permit and is still in a circuit, which would otherwise deliver it whenever it can.
// It reports whether there was any.
func (s *Stream) Recall() (held bool) {
	s.holders.mu.Lock()
	defer s.holders.mu.Unlock()
	for _, circuit := range slices.DeleteFunc(s.holders.circuits, holdsNothing) {
		circuit.Abort()
		held = true
	}
	s.holders.circuits = nil
	return held
}

// holders are the circuits that may have yet to deliver a write. One can outlast its connection.
type holders struct {
	mu       sync.Mutex
	circuits []Circuit
}

func holdsNothing(circuit Circuit) bool { return circuit.Outstanding() == 0 }

// add follows each write.
func (h *holders) add(circuit Circuit) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.Contains(h.circuits, circuit) {
		h.circuits = append(slices.DeleteFunc(h.circuits, holdsNothing), circuit)
	}
}

func (c *connection) writeFrames(frames []Frame) error {
	stream := c.channel
	if stream.parent != nil {
		stream = &stream.parent.channel
	}
	if permit := stream.permit.Load(); permit != nil && *permit != nil {
		if err := (*permit)(); err != nil {
			c.fail(err)
			return err
		}
		defer stream.holders.add(c.circuit)
	}
	return WriteFrames(c.secure, frames...)
}
