package lanternpost

import (
	"context"
	"time"

	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

// Inner returns the stream that s wraps.
func (s *Stream) Inner() *message.Stream { return s.inner }

// Connect opens a connection as a call does. store takes what that has done into the file.
func (c *Conversation) Connect(ctx context.Context) (_ *Stream, store func() error, _ error) {
	l, _, err := source{c.client, &c.cfg, &c.idle, c.hold(), &conversation.Patience{Timeout: time.Minute}, nil}.connect(ctx)
	if err != nil {
		return nil, nil, err
	}
	return l.Stream, l.advance, nil
}
