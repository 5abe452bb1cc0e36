package relayd

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"lanternpost/internal/testkit"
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

// A relay that is out of files leaves the connection in its listener's queue.
func TestARelayThatDoesNotAnswerIsStillRunning(t *testing.T) {
	cfg := openFirstRelease(t)
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	cfg.Metrics = listener.Addr().String()
	testkit.Must(0, os.WriteFile(cfg.statePath(metricsFile), []byte(cfg.Metrics), 0o600))
	lock := flock.New(cfg.statePath(lockFile))
	testkit.Must(0, lock.Lock())
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := ReadStatus(ctx, cfg); err == nil || errors.Is(err, ErrNotRunning) || !strings.Contains(err.Error(), "open files") {
		t.Errorf("while it runs, the status is %v", err)
	} else if advice, serving := (findings{localErr: err}).verdict(); serving || !strings.Contains(advice, "open files") {
		t.Errorf("the advice is %q", advice)
	}
	testkit.Must(0, lock.Close())
	if _, err := ReadStatus(ctx, cfg); !errors.Is(err, ErrNotRunning) {
		t.Errorf("after a crash, the status is %v", err)
	}
}
