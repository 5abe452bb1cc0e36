package client

// Cut is Close for a user who has not said that it has written all. Unless CloseWrite came first,
// the destination's connection is reset once the exit has what was written. No Write may be under way.
func (c *Conn) Cut() {
	c.client.locked(func() {
		c.noteClosing()
		c.linger()
		c.CutLocked()
	})
}
