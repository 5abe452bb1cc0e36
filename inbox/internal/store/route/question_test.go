package route

import (
	"context"
	"sync/atomic"
	"testing"
	"time"
)

func TestALeaderLearnsWhetherACallerStillWaits(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(n *network, hangUp, cancel func())
		wanted    bool
		within    time.Duration
	}{
		"it does":          {func(*network, func(), func()) {}, true, 2 * time.Millisecond},
		"it has hung up":   {func(_ *network, hangUp, _ func()) { hangUp() }, false, 2 * time.Millisecond},
		"it has given up":  {func(_ *network, _, cancel func()) { cancel() }, false, 2 * time.Millisecond},
		"it is cut off":    {func(n *network, _, _ func()) { n.cutOff(0) }, false, questionPatience},
		"its link is down": {func(n *network, _, _ func()) { n.lose(func(from, to int, _ Class) bool { return from+to == 1 }) }, true, 2 * questionPause},
	} {
		inNetwork(t, func(n *network) {
			var left atomic.Bool
			ctx, cancel := context.WithCancel(n.t.Context())
			defer cancel()
			served := make(chan struct{})
			n.serve(1, 1, func(call *Call) []byte {
				defer close(served)
				c.meanwhile(n, func() { left.Store(true) }, cancel)
				began := time.Now()
				if Confirm(n.t.Context(), []*Call{call}); (call.Unwanted() == nil) != c.wanted || time.Since(began) > c.within {
					t.Errorf("%s: got %v after %v", name, call.Unwanted(), time.Since(began))
				}
				return nil
			})
			_, _ = n.routers[0].Load().Lead(0).Call(ctx, Shape{Class: Pages}, nil, left.Load)
			<-served
		})
	}
}
