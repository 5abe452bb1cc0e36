package relayd

import (
	"context"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"lanternpost/internal/relay"
	"lanternpost/internal/testkit"
)

func TestARelayStartsOnAFullDisk(t *testing.T) { startOnAFullDisk(t, false) }

func TestARelayWithAQuotaServesOnlyOnceItsDiskTakesTheCount(t *testing.T) { startOnAFullDisk(t, true) }

// A limit of zero on the size of files stands for a full disk that refuses even a write in place.
// It binds a whole process, so the test runs in one of its own.
func startOnAFullDisk(t *testing.T, hasQuota bool) {
	const inside = "LANTERNPOST_TEST_FULL_DISK"
	if os.Getenv(inside) == "" {
		process := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		process.Env = append(os.Environ(), inside+"=1")
		if output, err := process.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	cfg := openFirstRelease(t)
	cfg.Listen = testkit.ServerAddress()
	if !hasQuota {
		cfg.Quota.Monthly = 0
	}
	testkit.Must(0, os.Remove(cfg.statePath(onionFile)))
	var usual syscall.Rlimit
	testkit.Must(0, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	testkit.Must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: usual.Max}))

	ctx, stop := context.WithCancel(t.Context())
	started, reload := new(atomic.Bool), make(chan Config)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		defer stop()
		if err := Run(ctx, cfg, Hooks{Reload: reload, Dial: noAuthority, Started: func(*relay.Relay) { started.Store(true) }}); err != nil {
			t.Error(err)
		}
	})
	select {
	case reload <- cfg: // which it takes after its first step
	case <-ctx.Done():
		return
	}
	if serves := started.Load(); serves == hasQuota {
		t.Errorf("it serves: %v", serves)
	}

	testkit.Must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual))
	reload <- cfg // in place of the wait for its next check
	testkit.Eventually(t, "its files", func() bool {
		keys, _ := loadOnionKeys(cfg.statePath(onionFile))
		status, _ := ReadStatus(ctx, cfg)
		return len(keys) == 1 && status.State == "running"
	})
}

func noAuthority(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
