package machine

import (
	"context"
	"math"
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/netem"
	"lanternpost/lab/procfs"
	"lanternpost/lab/tally"
	"lanternpost/lab/testnet/node"
	"lanternpost/lab/testnet/report"
	"lanternpost/lab/traffic"
)

// minShed is the part of its link that a relay must close to bulk, to count as shedding.
const minShed = 0.25

// hostStep is what a host's samples said in one step of the timeline.
type hostStep struct {
	reorder  int64 // the most
	shedding bool
	dwells   netem.Dwells
	commits  tally.Tally

	length           time.Duration
	waits            figures.Histogram
	overdue          int
	offered, carried int64
}

func (h *hostStep) add(s *node.Sample) {
	if s.Period >= 0 {
		h.dwells.Merge(s.Dwells)
		h.commits.Merge(s.Commits)
	}
	if s.Relay != nil {
		h.reorder, h.shedding = max(h.reorder, int64(s.Relay.ReorderBytes)), h.shedding || s.Relay.BulkShed >= minShed
	}
	if s.Waits != nil {
		if h.waits == nil {
			h.waits = figures.Histogram{}
		}
		h.waits.Merge(s.Waits.Answered)
		h.length, h.overdue, h.offered, h.carried = h.length+s.Length, s.Waits.Overdue, h.offered+s.Waits.Offered, h.carried+s.Waits.Carried
	}
}

// meterSteps notes how hard the machine works in each step of the timeline.
func (m *Machine) meterSteps(ctx context.Context, zero time.Time) {
	facing, width := interfaceOf(m.Addresses[m.Index]), m.Plan.Step()
	traffic.Sleep(ctx, time.Until(zero))
	for step := int(time.Since(zero) / width); time.Duration(step)*width < m.Plan.Length() && ctx.Err() == nil; step++ {
		from := time.Duration(step) * width
		ticks := procfs.MachineTicks()
		before := procfs.ReadNetwork(nil)
		traffic.Sleep(ctx, time.Until(zero.Add(min(from+width, m.Plan.Length()))))
		now := procfs.MachineTicks()
		busy, stolen := now.SharesSince(ticks)
		counted := procfs.ReadNetwork(nil).Since(before)
		effort := report.Effort{Busy: busy, Stolen: stolen, Packets: counted.Packets[facing], Ticks: now.Since(ticks), Dwells: map[string]netem.Dwells{}}
		for _, count := range counted.Drops {
			effort.Dropped += count
		}
		var steps []hostStep
		m.update(func() {
			for _, h := range m.hosts {
				effort.Reorder, effort.ReorderPeaks = effort.Reorder+h.step.reorder, effort.ReorderPeaks+h.record.ReorderPeak
				if h.step.shedding {
					effort.Shedding++
				}
				role := report.RoleOf(h.node.Host)
				h.step.dwells.Merge(effort.Dwells[role])
				effort.Dwells[role] = h.step.dwells
				effort.Commits.Merge(h.step.commits)
				steps, h.step = append(steps, h.step), hostStep{}
			}
			effort.Switch = m.carrier.takeStep()
			m.record.Effort[step] = effort
		})
		if m.Plan.Machines > 1 {
			m.logStep(from, effort, steps)
		}
	}
}

// logStep shows how the machine and its own users fare, so that a broken run can be stopped early.
func (m *Machine) logStep(from time.Duration, effort report.Effort, hosts []hostStep) {
	waits, overdue, offered, carried := figures.Histogram{}, 0, 0.0, 0.0
	for _, h := range hosts {
		if h.length > 0 {
			waits.Merge(h.waits)
			overdue, offered, carried = overdue+h.overdue, offered+figures.Mbit(float64(h.offered), h.length), carried+figures.Mbit(float64(h.carried), h.length)
		}
	}
	small := waits.Waits()
	logger := m.Logger
	if m.Plan.Bundles {
		logger = logger.With("switch_late_p99_ms", effort.Switch.LateMillis(0.01), "switch_lost", effort.Switch.Lost+effort.Switch.Overflows)
	}
	logger.Info("step", "second", from.Seconds(), "busy", math.Round(100*effort.Busy), "stolen", math.Round(100*effort.Stolen), "packets_out", effort.Out, "dropped", effort.Dropped, "shedding", effort.Shedding,
		"offered_mbit", math.Round(offered), "carried_mbit", math.Round(carried), "p50_ms", small.P50, "p99_ms", small.P99, "overdue", overdue)
}
