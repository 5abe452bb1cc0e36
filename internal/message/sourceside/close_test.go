package sourceside

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/message"
)

// The test holds the lock as handle does, which has found the stream open.
func TestACloseDoesNotHideTheRefusalThatMovedTheState(t *testing.T) {
	stream := Open(t.Context(), NewState(message.Address{Key: keys.Generate().ID(), HostPort: "inbox.test:1"}, time.Now()), func(ctx context.Context) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	closed := make(chan struct{})
	stream.mu.Lock()
	go func() { _ = stream.Close(); close(closed) }()
	select {
	case <-stream.ctx.Done():
	case <-time.After(100 * time.Millisecond):
	}
	_ = (&connection{channel: &stream.channel}).onRefusal(message.Encode(nil, message.Refusal{Code: message.ErrForked, Held: message.Position{Number: 3}}))
	stream.mu.Unlock()
	<-closed
	if status, _ := stream.Status(); !errors.Is(status.Problem, message.ErrForked) {
		t.Errorf("the state has leapt to message %d, and the status says only: %v", stream.State().Saved.Number, status.Problem)
	}
}
