package sourceside

import (
	"net"

	"lanternpost/internal/message"
	"lanternpost/internal/message/encryption"
)

// HelloFrame returns the hello for a connection that is secured, or that may use early data.
func (s State) HelloFrame(secure net.Conn) message.Frame {
	return s.helloFrame(secure, message.Greeting{})
}

// helloFrame fills in the state's part of a greeting.
func (s State) helloFrame(secure net.Conn, g message.Greeting) message.Frame {
	g.Hello, g.Stream, g.Expiry, g.Shown, g.Reader = s.Hello, s.ID(), s.Expiry, s.Marks, s.Reader
	return g.Frame(s.Secret, encryption.Binding(secure))
}

// hello is called with the lock held. It notes what the connection tells the inbox, and returns a
// function that makes the frame, which may have to wait for the handshake.
func (s *Stream) hello(c *connection) func() message.Frame {
	state := s.state
	c.told, c.lastReply, c.shown = message.Progress{Taken: state.Taken, Kept: state.Kept}, state.Taken.Number, state.Marks
	greeting := message.Greeting{Age: message.Age{Heard: s.heardFences, WantsFence: s.route.Resumed}, CountsOnly: s.countsOnly}
	if s.recalling {
		c.recalled, greeting.Recent = new(state), state.recall()
	}
	return func() message.Frame { return state.helloFrame(c.secure, greeting) }
}
