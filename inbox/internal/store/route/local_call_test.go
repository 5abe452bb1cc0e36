package route

import (
	"context"
	"errors"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
)

func TestALocalCallEndsOnceAnotherMachineLeads(t *testing.T) {
	inNetwork(t, func(n *network) {
		n.serve(0, 1, echo)
		lead := n.routers[0].Load().Lead(0)
		ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
		defer cancel()
		ended := make(chan error)
		go func() {
			ended <- lead.Run(ctx, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
		}()
		n.serve(1, 2, echo)
		if err := <-ended; !errors.Is(err, kv.ErrUnavailable) {
			n.t.Errorf("a call at a hung leader gave %v", err)
		}
	})
}
