package message

import "time"

// mostGathered is the most bytes without a receipt with which a stream still counts as a conversation that can wait.
const mostGathered = 32 << 10

// gather waits out the gap that the circuit asks for between a conversation's writes. The messages that come
// meanwhile then share a record, cells, a commit and a receipt. One that follows a lull does not wait.
func (c *connection) gather(wroteAt time.Time) {
	if !c.converses || c.channel.parent != nil {
		return
	}
	wait := c.circuit.WriteGap() - time.Since(wroteAt)
	if wait <= 0 || !c.hasLittleToSend() {
		return
	}
	select {
	case <-time.After(wait):
	case <-c.ctx.Done():
	}
}

func (c *connection) hasLittleToSend() bool {
	c.channel.mu.Lock()
	defer c.channel.mu.Unlock()
	return c.welcomed && c.channel.cargo.load().bytes <= mostGathered
}
