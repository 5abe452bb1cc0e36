package node

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/fetch"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/relay/relayd"
)

// Weights from spare capacity are the control for a test of herding. Relays tell the
// authorities of their traffic, and those take it off what they have measured.

// reportUse sends the kbit/s of the relay's busier direction, once a period.
func (n *node) reportUse(ctx context.Context, cfg relayd.Config) error {
	identity, err := keys.Load(relayd.IdentityPath(cfg))
	if err != nil {
		return err
	}
	authorities, err := network.Load(cfg.Network)
	if err != nil {
		return err
	}
	client := fetch.NewClient(n.dial)
	var in, out uint64
	for tick := time.NewTicker(n.SparePeriod); ctx.Err() == nil; <-tick.C {
		running := n.relay.Load()
		if running == nil {
			continue
		}
		stats := running.Stats()
		kbit := float64(max(stats.BytesIn-in, stats.BytesOut-out)) * 8 / 1000 / n.SparePeriod.Seconds()
		in, out = stats.BytesIn, stats.BytesOut
		for _, authority := range authorities {
			// A report that fails leaves the last one standing.
			_, _ = fetch.Do(ctx, client, http.MethodPost, authority.Address, fmt.Sprintf("/use/%s/%.0f", identity.ID(), kbit), nil, 0)
		}
	}
	return nil
}

// reportedUse is an authority's list of the relays' reports.
type reportedUse struct {
	mu   sync.Mutex
	kbit map[string]uint32
}

func (u *reportedUse) routes(mux *http.ServeMux) {
	mux.HandleFunc("POST /use/{relay}/{kbit}", func(_ http.ResponseWriter, r *http.Request) {
		kbit, _ := strconv.ParseUint(r.PathValue("kbit"), 10, 32)
		u.mu.Lock()
		defer u.mu.Unlock()
		u.kbit[r.PathValue("relay")] = uint32(kbit)
	})
}

func (u *reportedUse) voteSpareCapacity(reports []weights.Report) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for i := range reports {
		report := &reports[i]
		report.CapacityKbit -= min(u.kbit[report.ID.String()], report.CapacityKbit-report.CapacityKbit/50)
	}
}
