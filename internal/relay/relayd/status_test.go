package relayd

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"

	"lanternpost/internal/lab/testkit"
)

func TestStatusTellsWhetherARelayWithoutMetricsRuns(t *testing.T) {
	cfg := openFirstRelease(t)
	cfg.Listen, cfg.Metrics = testkit.ServerAddress(), ""
	stopped := func() bool {
		_, err := ReadStatus(t.Context(), cfg)
		return errors.Is(err, ErrNotRunning)
	}
	if !stopped() {
		t.Error("it runs before its start")
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := Run(ctx, cfg, Hooks{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }}); err != nil {
			t.Error(err)
		}
	})
	testkit.Eventually(t, "it to run", func() bool { return !stopped() })
	stop()
	if running.Wait(); !stopped() {
		t.Error("it runs after its end")
	}
}
