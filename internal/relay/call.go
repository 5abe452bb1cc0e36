package relay

import (
	"context"
	"sync/atomic"
)

// calledBytes counts the traffic of an exit's TCP that belongs to no circuit's stream: handshakes, closings and probes.
type calledBytes struct{ in, out atomic.Uint64 }

// exchanged books a request and its answer, with their headers and acknowledgements.
func (d *calledBytes) exchanged(request, answer int) {
	sent, _ := withHeaders(request)
	received, _ := withHeaders(answer)
	d.in.Add(uint64(received + tcpHeaders))
	d.out.Add(uint64(sent + tcpHeaders))
}

// call is the only way to a destination, so that every connection counts against the quota. It runs without the lock.
func (r *Relay) call(ctx context.Context, address string) (TCPConn, error) {
	conn, err := r.config.Dial(ctx, address)
	in, out := 1, 1 // a call, and its refusal
	if err == nil {
		in, out = 2, 3
	}
	r.called.in.Add(uint64(in * tcpHeaders))
	r.called.out.Add(uint64(out * tcpHeaders))
	return conn, err
}
