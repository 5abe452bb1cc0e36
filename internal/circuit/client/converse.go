package client

import "time"

// Converse says whether the writes that follow are of small messages. Delay gathers those into writes as long as a transfer's.
func (c *Conn) Converse(small bool) {
	c.client.locked(func() { c.Stream.Converses = small })
}

// ShortOfCPU reports whether the client or its entry is.
func (c *carrier) ShortOfCPU() bool { return c.guard.link != nil && c.guard.link.ShortOfCPU() }

// Sheds reports whether the client or its entry holds bulk back for want of CPU. A circuit may fail before it has an entry.
func (c *carrier) Sheds() bool { return c.guard != nil && c.guard.link != nil && c.guard.link.Sheds() }

// WriteGap returns how long a conversation should leave between its writes.
func (c *Conn) WriteGap() (gap time.Duration) {
	if c.thrifty.Load() {
		c.client.locked(func() { gap = c.Stream.WriteGap(c.client.endpoint.Now()) })
	}
	return gap
}
