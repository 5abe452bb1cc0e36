package trial

import (
	"context"
	"log"
	"syscall"
	"time"

	"lanternpost/internal/lab/scenario"
	"lanternpost/internal/lab/traffic"
)

// restartGap lets a killed process release its ports before its successor starts.
const restartGap = 50 * time.Millisecond

// injectFaults applies each fault at its time, until ctx ends.
func (t *trial) injectFaults(ctx context.Context, start time.Time) error {
	for _, f := range t.scenario.Faults {
		if !traffic.Sleep(ctx, f.At-time.Since(start)) {
			break
		}
		log.Printf("%v: %s %s", f.At, f.Action, t.scenario.Hosts[f.Host].Name)
		switch f.Action {
		case scenario.Kill:
			t.system.Signal(f.Host, syscall.SIGKILL)
		case scenario.Restart:
			t.system.Signal(f.Host, syscall.SIGKILL)
			time.Sleep(restartGap)
			if err := t.system.Launch(f.Host); err != nil {
				return err
			}
		case scenario.Pause:
			t.system.Signal(f.Host, syscall.SIGSTOP)
		case scenario.Resume:
			t.system.Signal(f.Host, syscall.SIGCONT)
		default:
			t.network.Apply(f)
		}
	}
	return nil
}
