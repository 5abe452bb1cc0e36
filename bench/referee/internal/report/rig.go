package report

import (
	"fmt"
	"runtime"

	"lanternpost/bench/referee/internal/trial"
	"lanternpost/lab/figures"
	"lanternpost/lab/scenario"
)

// Beyond these limits a run measures the machine rather than the system.
const (
	maxEmulatorLatenessMs = 3
	maxSenderLatenessMs   = 10
	maxMachineBusy        = 0.8
	maxThreadBusy         = 0.9
	maxThreadQueueing     = 0.2
)

// Rig says whether the emulator and the CPUs kept up, up to the last send.
type Rig struct {
	Valid    bool     `json:"valid"`
	Problems []string `json:"problems"`

	PickupP99Ms    float64 `json:"pickup_lateness_p99_ms"`
	DeliveryP99Ms  float64 `json:"delivery_lateness_p99_ms"`
	SenderP99Ms    float64 `json:"sender_lateness_p99_ms"`
	UnplannedDrops int64   `json:"unplanned_drops"`
	CPUs           int     `json:"cpus"`
	MachineBusy    float64 `json:"machine_busy"`
	// Of the system's threads, the largest share of the time that one spent
	// running, and that one spent waiting for a CPU.
	ThreadBusy     float64 `json:"busiest_thread"`
	BusiestHost    string  `json:"busiest_thread_host"`
	ThreadQueueing float64 `json:"worst_thread_queueing"`
}

func rig(s *scenario.Scenario, r *trial.Result) Rig {
	g := Rig{
		PickupP99Ms:    r.Sending.PickupP99,
		DeliveryP99Ms:  r.Sending.DeliveryP99,
		SenderP99Ms:    r.Senders.LatenessP99,
		UnplannedDrops: r.Sending.UnplannedDrops + r.Draining.UnplannedDrops,
		CPUs:           runtime.NumCPU(),
		MachineBusy:    r.Cost.MachineBusy,
	}
	period := r.Cost.Period.Seconds()
	for i, h := range r.Cost.Hosts {
		if busy := figures.Ratio(h.BusiestThread.Seconds(), period); busy > g.ThreadBusy {
			g.ThreadBusy, g.BusiestHost = busy, s.Hosts[i].Name
		}
		g.ThreadQueueing = max(g.ThreadQueueing, figures.Ratio(h.WorstQueueing.Seconds(), period))
	}
	limit := func(what string, value, most float64) {
		if value > most {
			g.Problems = append(g.Problems, fmt.Sprintf("%s is %.3g, over %g", what, value, most))
		}
	}
	limit("pickup lateness p99 (ms)", g.PickupP99Ms, maxEmulatorLatenessMs)
	limit("delivery lateness p99 (ms)", g.DeliveryP99Ms, maxEmulatorLatenessMs)
	limit("sender lateness p99 (ms)", g.SenderP99Ms, maxSenderLatenessMs)
	limit("the count of unplanned drops", float64(g.UnplannedDrops), 0)
	limit("the CPUs' busy share", g.MachineBusy, maxMachineBusy)
	limit("one thread's busy share", g.ThreadBusy, maxThreadBusy)
	limit("one thread's share of time queueing for a CPU", g.ThreadQueueing, maxThreadQueueing)
	g.Valid = len(g.Problems) == 0
	return g
}
