package message

// SetPermit has the stream and its transfers call permit just before each write, on any goroutine.
// If it fails, that connection ends with nothing more written. nil permits all.
func (s *Stream) SetPermit(permit func() error) { s.permit.Store(&permit) }

func (ch *channel) permitted() error {
	if ch.parent != nil {
		return ch.parent.permitted()
	} else if permit := ch.permit.Load(); permit != nil && *permit != nil {
		return (*permit)()
	}
	return nil
}

func (c *connection) writeFrames(frames []Frame) error {
	if err := c.channel.permitted(); err != nil {
		c.fail(err)
		return err
	}
	return WriteFrames(c.secure, frames...)
}
