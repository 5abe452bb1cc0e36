package report

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lanternpost/internal/lab/figures"
	"lanternpost/internal/lab/netem"
	"lanternpost/internal/lab/scenario"
	"lanternpost/internal/lab/testnet/plan"
)

const maxBusy = 0.8

// Epoch is the relays' link use while one epoch overlapped the traffic.
type Epoch struct {
	Epoch    int64          `json:"epoch"`
	Seconds  float64        `json:"seconds"`
	Circuits int            `json:"open_circuits"` // at exits, at its end
	Bands    []figures.Band `json:"bands"`
}

// Reorder is the memory that relays held for cells that came out of order.
type Reorder struct {
	Total    int64 `json:"sum_of_peaks_bytes"`
	OneRelay int64 `json:"highest_peak_bytes"`
}

// Machine is one machine's CPU use, up to the last send.
type Machine struct {
	Index int     `json:"index"`
	Cores int     `json:"cores"`
	Busy  float64 `json:"busy"` // whoever used them; 0 where the system does not say
	Ours  float64 `json:"busy_with_testnet"`
}

func (r *Report) addUse(p *plan.Plan, all *Record, records []*Record) {
	var relays []figures.Host
	var wire float64
	byEpoch, open := map[int64][]figures.Host{}, map[int64]int{}
	r.RelayCounts = map[string]float64{}
	for i, h := range p.Hosts {
		record := all.Hosts[i]
		if record == nil {
			continue
		}
		var sending netem.Usage
		for _, usage := range record.Sending {
			sending.Add(usage.Usage)
		}
		wire += float64(sending.Up.Bytes + record.Draining.Up.Bytes)
		host := figures.NewHost(h.Name, h.Mbit, sending, p.Length(), record.CPU, record.PeakRSS)
		if r.Hosts = append(r.Hosts, host); h.Kind != scenario.Relay {
			continue
		}
		relays = append(relays, host)
		for epoch, usage := range record.Sending {
			byEpoch[epoch] = append(byEpoch[epoch], figures.NewHost(h.Name, h.Mbit, usage.Usage, all.Periods[epoch], 0, 0))
			open[epoch] += usage.ExitCircuits
		}
		addCounts(r.RelayCounts, record.Counts)
		r.Reorder = Reorder{r.Reorder.Total + record.ReorderPeak, max(r.Reorder.OneRelay, record.ReorderPeak)}
	}
	r.Relays, r.WirePerPayload = figures.SummariseRelays(relays), figures.Ratio(wire, all.Traffic.Answered)
	for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
		if length := all.Periods[epoch]; length >= time.Second/2 { // a sliver says nothing
			r.Circuits.MostOpen = max(r.Circuits.MostOpen, open[epoch])
			r.Epochs = append(r.Epochs, Epoch{epoch, length.Seconds(), open[epoch], figures.SummariseRelays(byEpoch[epoch]).Bands})
		}
	}
	for _, record := range records {
		cpu := record.CPU
		for _, h := range record.Hosts {
			cpu += h.CPU
		}
		r.Machines = append(r.Machines, Machine{record.Machine, record.Cores, record.Busy, figures.Ratio(cpu.Seconds(), p.Length().Seconds()*float64(record.Cores))})
	}
	slices.SortFunc(r.Machines, func(a, b Machine) int { return a.Index - b.Index })
	if n := len(slices.DeleteFunc(slices.Clone(r.Machines), func(m Machine) bool { return m.Busy <= maxBusy })); n > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the CPUs of %d of %d machines were over %.0f%% busy, so the waits measure them too", n, len(r.Machines), 100*maxBusy))
	}
}
