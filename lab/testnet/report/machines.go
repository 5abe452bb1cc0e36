package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/netem"
	"lanternpost/lab/netem/bundle"
	"lanternpost/lab/procfs"
	"lanternpost/lab/tally"
	"lanternpost/lab/testnet/plan"
)

// Past these limits, a run measures the machines as well as the network.
const (
	maxBusy        = 0.8
	maxLostBetween = 0.005
)

// Machine is one machine's CPU use and packets, up to the last send.
type Machine struct {
	Index  int     `json:"index"`
	Cores  int     `json:"cores"`
	Busy   float64 `json:"busy"`   // whoever used them; 0 where the system does not say
	Stolen float64 `json:"stolen"` // the part of Busy in which virtual CPUs waited for their host
	Ours   float64 `json:"busy_with_testnet"`
	// SwitchCores is its switch's part of that, in cores.
	SwitchCores float64 `json:"switch_cores,omitempty"`
	// These are of the interface that faces the other machines, a second.
	PacketsOut float64 `json:"packets_out_per_second"`
	PacketsIn  float64 `json:"packets_in_per_second"`
	// Drops are the system's own counts, by place, whoever sent the packets.
	Drops map[string]int64 `json:"drops"`
}

// Effort is what a machine did in one step of the timeline.
type Effort struct {
	Busy, Stolen float64 // the CPUs' shares
	procfs.Packets
	Dropped int64 `json:",omitempty"` // by its system
	// Reorder adds up the most that each relay held out of order when it was sampled, and ReorderPeaks their own peaks since they started.
	Reorder, ReorderPeaks int64                   `json:",omitempty"`
	Shedding              int                     `json:",omitempty"` // relays that closed a good part of their links to bulk
	Switch                bundle.Stats            `json:",omitzero"`
	Ticks                 procfs.Ticks            `json:",omitzero"`
	Dwells                map[string]netem.Dwells `json:",omitempty"` // by RoleOf
	Commits               tally.Tally             `json:",omitzero"`
}

// MachinesStep is what all machines did in one step of the timeline.
type MachinesStep struct {
	MedianBusy   float64 `json:"median_busy"`
	MostBusy     float64 `json:"most_busy"`
	MedianStolen float64 `json:"median_stolen"`
	MostStolen   float64 `json:"most_stolen"`
	// These are packets to other machines, a second.
	MedianOut float64 `json:"median_packets_out_per_second"`
	MostOut   float64 `json:"most_packets_out_per_second"`
	Lost      float64 `json:"share_lost_between"`
	// These are sums of each machine's Effort.
	Dropped       int64 `json:"dropped_by_systems"`
	Reorder       int64 `json:"reorder_bytes"`
	ReorderPeaks  int64 `json:"reorder_sum_of_peaks_bytes"`
	Shedding      int   `json:"relays_shedding"`
	SwitchLateP99 int   `json:"switch_late_p99_ms,omitempty"`
	SwitchLost    int64 `json:"lost_by_switches,omitempty"`
}

func machinesStep(records []*Record, step int, length time.Duration) (s MachinesStep) {
	var busy, stolen, rates []float64
	var out, in float64
	var switches bundle.Stats
	for _, record := range records {
		e := record.Effort[step]
		switches.Add(e.Switch)
		stolen = append(stolen, e.Stolen)
		busy, rates = append(busy, e.Busy), append(rates, figures.Ratio(float64(e.Out), length.Seconds()))
		out, in = out+float64(e.Out), in+float64(e.In)
		s.Dropped, s.Shedding = s.Dropped+e.Dropped, s.Shedding+e.Shedding
		s.Reorder, s.ReorderPeaks = s.Reorder+e.Reorder, s.ReorderPeaks+e.ReorderPeaks
	}
	s.SwitchLateP99, s.SwitchLost = switches.LateMillis(0.01), switches.Lost+switches.Overflows
	slices.Sort(busy)
	slices.Sort(rates)
	slices.Sort(stolen)
	s.MedianStolen, s.MostStolen = figures.Quantile(stolen, 0.5), figures.Quantile(stolen, 1)
	s.MedianBusy, s.MostBusy = figures.Quantile(busy, 0.5), figures.Quantile(busy, 1)
	s.MedianOut, s.MostOut, s.Lost = figures.Quantile(rates, 0.5), figures.Quantile(rates, 1), figures.Ratio(max(out-in, 0), out)
	return s
}

func (r *Report) addMachines(p *plan.Plan, records []*Record) {
	var out, in float64
	busy := 0
	for _, record := range records {
		cpu := record.CPU + record.SwitchCPU
		for _, h := range record.Hosts {
			cpu += h.CPU
		}
		sent, received := float64(record.Packets.Out), float64(record.Packets.In)
		r.Machines = append(r.Machines, Machine{
			Index: record.Machine, Cores: record.Cores, Busy: record.Busy, Stolen: record.Stolen, Ours: figures.Ratio(cpu.Seconds(), r.Seconds*float64(record.Cores)),
			PacketsOut: figures.Ratio(sent, r.Seconds), PacketsIn: figures.Ratio(received, r.Seconds), Drops: record.Drops,
			SwitchCores: figures.Ratio(record.SwitchCPU.Seconds(), r.Seconds),
		})
		out, in = out+sent, in+received
		r.Cost.AllCores += r.perGbit(record.Busy * float64(record.Cores) * r.Seconds)
		r.Cost.Stolen += r.perGbit(record.Stolen * float64(record.Cores) * r.Seconds)
		r.Cost.Switches, r.Cost.Supervisors = r.Cost.Switches+r.perGbit(record.SwitchCPU.Seconds()), r.Cost.Supervisors+r.perGbit(record.CPU.Seconds())
		if record.Busy > maxBusy {
			busy++
		}
	}
	slices.SortFunc(r.Machines, func(a, b Machine) int { return a.Index - b.Index })
	for i, step := range r.Timeline {
		from := time.Duration(step.FromSecond * float64(time.Second))
		r.Timeline[i].Machines = machinesStep(records, int(from/p.Step()), min(p.Step(), p.Length()-from))
	}
	r.Cost.Packets = r.perGbit(out)
	if len(records) == p.Machines {
		r.LostBetween = figures.Ratio(max(out-in, 0), out)
	}
	if busy > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the CPUs of %d of %d machines were over %.0f%% busy, so the waits measure them too", busy, len(records), 100*maxBusy))
	}
	if r.LostBetween > maxLostBetween {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%.1f%% of the packets between machines were lost on the way, so the figures measure their network too", 100*r.LostBetween))
	}
}

func (r *Report) machineLines(b *figures.Page) {
	if len(r.Machines) == 0 {
		return
	}
	busiest := slices.MaxFunc(r.Machines, func(a, b Machine) int { return cmp.Compare(a.Busy, b.Busy) })
	b.Line("busiest machine: number %d of %d, %.0f%% of %d cores (the testnet: %.0f%%); senders' lateness p99 %.1f ms", busiest.Index, len(r.Machines), 100*busiest.Busy, busiest.Cores, 100*busiest.Ours, r.SenderP99Ms)
	if loudest := slices.MaxFunc(r.Machines, func(a, b Machine) int { return cmp.Compare(a.PacketsOut, b.PacketsOut) }); loudest.PacketsOut > 0 {
		b.Line("between machines: %.0f packets a second per Gbit/s, %.2f%% lost; number %d sent the most, %.0f a second", r.Cost.Packets, 100*r.LostBetween, loudest.Index, loudest.PacketsOut)
	}
	drops, dropping := map[string]int{}, 0
	for _, m := range r.Machines {
		dropping += min(len(m.Drops), 1)
		for place, count := range m.Drops {
			drops[place] += int(count)
		}
	}
	b.Line("dropped by the systems of %d machines: %s", dropping, list(drops))
}
