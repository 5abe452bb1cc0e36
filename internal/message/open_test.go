package message

import (
	"context"
	"net"
)

// Open is OpenAt, for a dial that knows where the inbox is.
func Open(ctx context.Context, state State, dial Dial) *Stream {
	return OpenAt(ctx, state, Route{Dial: func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx) }})
}
