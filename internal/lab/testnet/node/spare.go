package node

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
)

// Weights from spare capacity are the control for a test of herding. Relays note their
// traffic in files, and authorities on the same machine take it off what they have measured.

func (n *node) usePath(relay keys.ID) string {
	return filepath.Join(filepath.Dir(n.Atlas), "use", relay.String())
}

// noteUse keeps a file with the kbit/s of the relay's busier direction over the last period.
func (n *node) noteUse(ctx context.Context, id keys.ID, period time.Duration) {
	var in, out uint64
	for tick := time.NewTicker(period); ctx.Err() == nil; <-tick.C {
		running := n.relay.Load()
		if running == nil {
			continue
		}
		stats := running.Stats()
		kbit := float64(max(stats.BytesIn-in, stats.BytesOut-out)) * 8 / 1000 / period.Seconds()
		in, out = stats.BytesIn, stats.BytesOut
		if err := config.WriteAtomic(n.usePath(id), strconv.AppendUint(nil, uint64(kbit), 10), 0o644); err != nil {
			n.logger.Warn("cannot note the relay's use", "error", err)
		}
	}
}

func (n *node) voteSpareCapacity(reports []weights.Report) {
	for i := range reports {
		report := &reports[i]
		text, _ := os.ReadFile(n.usePath(report.ID)) // none is no use
		used, _ := strconv.ParseUint(string(text), 10, 32)
		report.CapacityKbit -= min(uint32(used), report.CapacityKbit-report.CapacityKbit/50)
	}
}
