package lanternpost

import (
	"context"
	"net"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/message"
)

// streamDialer opens the circuits of a stream and of its attachments.
func (c *Client) streamDialer(state message.State) message.Dial {
	return func(ctx context.Context) (net.Conn, error) {
		session := c.streams.get(c.user, state.ID(), time.Now())
		conn, err := c.dial(ctx, session, state.Inbox.HostPort, client.DialOptions{Impatient: true})
		if err != nil {
			return nil, err
		}
		return streamConn{conn, c.core}, nil
	}
}

// streamConn is a [message.Circuit], and [message.Prekeyed].
type streamConn struct {
	*Conn
	core *core
}

func (c streamConn) Prekey(inbox keys.ID) *message.Prekey {
	if c.core.cfg.NoEarlyData {
		return nil
	}
	return message.FindPrekey(c.core.tracker.Current().Prekeys, inbox, c.core.tracker.Now())
}

func (c streamConn) BlameExit(timedOut bool) { c.circuit.BlameExit(timedOut) }
func (c streamConn) Slow() bool              { return c.circuit.Slow() }
func (c streamConn) Expired() bool           { return c.circuit.Expired() }
func (c streamConn) Exit() (keys.ID, bool)   { return c.circuit.Exit() }
