package report

import (
	"maps"
	"math"
	"slices"
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/plan"
)

// Epoch is the relays' link use while one epoch overlapped the traffic.
type Epoch struct {
	Epoch       int64          `json:"epoch"`
	Seconds     float64        `json:"seconds"`
	Circuits    int            `json:"open_circuits"` // at exits, at its end
	ResentShare float64        `json:"resent_share"`
	Bands       []figures.Band `json:"bands"`
	// JoinersUse is the overall use of the relays that joined late. They are in the bands too.
	JoinersUse float64 `json:"joiners_use,omitempty"`
}

// Reorder is the memory that relays held for cells that came out of order.
type Reorder struct {
	Total    int64 `json:"sum_of_peaks_bytes"`
	OneRelay int64 `json:"highest_peak_bytes"`
}

// Memory is the peak resident memory of the processes of one kind, in MB.
type Memory struct {
	Median float64 `json:"median"`
	Most   float64 `json:"most"`
}

// Cost is what one Gbit/s of goodput takes, up to the last send.
type Cost struct {
	Cores       float64                   `json:"cores"` // of relays, clients and inboxes, with their emulated links
	CoresByKind map[scenario.Kind]float64 `json:"cores_by_kind"`
	// The rig's own processes are not in Cores. AllCores has them, and whatever else kept the machines busy.
	Switches    float64 `json:"cores_of_switches"`
	Supervisors float64 `json:"cores_of_supervisors"`
	Stolen      float64 `json:"cores_stolen"`
	AllCores    float64 `json:"cores_with_kernel_and_others"`
	Datagrams   float64 `json:"datagrams_per_second"` // written by all hosts
	Packets     float64 `json:"packets_between_machines_per_second"`
}

// perGbit turns a count over the run into a rate for each Gbit/s of goodput.
func (r *Report) perGbit(count float64) float64 {
	return figures.Ratio(count, r.Seconds*r.Goodput.Total/1000)
}

func (r *Report) addUse(p *plan.Plan, all *Record) {
	var relays []figures.Host
	var wire float64
	var relayed Use
	peaks := map[scenario.Kind][]float64{}
	byEpoch, joiners, sums := map[int64][]figures.Host{}, map[int64][]figures.Host{}, map[int64]Use{}
	r.RelayCounts, r.Cost.CoresByKind = map[string]float64{}, map[scenario.Kind]float64{}
	for i, h := range p.Hosts {
		record := all.Hosts[i]
		if record == nil {
			continue
		}
		var sending Use
		for _, use := range record.Sending {
			sending = sending.plus(use)
		}
		wire += float64(sending.Up.Bytes + record.Draining.Up.Bytes)
		r.Cost.CoresByKind[h.Kind] += r.perGbit(record.CPU.Seconds())
		r.Cost.Datagrams += r.perGbit(float64(sending.Datagrams))
		host := figures.NewHost(h.Name, h.Mbit, sending.Usage, p.Length(), record.CPU, record.PeakRSS)
		r.Hosts, peaks[h.Kind] = append(r.Hosts, host), append(peaks[h.Kind], host.PeakRSSMB)
		if h.Kind != scenario.Relay {
			continue
		}
		relays, relayed = append(relays, host), relayed.plus(sending)
		joined := p.Joins(i)
		for epoch, use := range record.Sending {
			relay := figures.NewHost(h.Name, h.Mbit, use.Usage, all.Periods[epoch], 0, 0)
			byEpoch[epoch], sums[epoch] = append(byEpoch[epoch], relay), sums[epoch].plus(use)
			if joined {
				joiners[epoch] = append(joiners[epoch], relay)
			}
		}
		addCounts(r.RelayCounts, record.Counts)
		r.Reorder = Reorder{r.Reorder.Total + record.ReorderPeak, max(r.Reorder.OneRelay, record.ReorderPeak)}
	}
	r.Memory = map[scenario.Kind]Memory{}
	for kind, sizes := range peaks {
		slices.Sort(sizes)
		r.Memory[kind] = Memory{figures.Quantile(sizes, 0.5), figures.Quantile(sizes, 1)}
	}
	cores := r.Cost.CoresByKind
	r.Cost.Cores = cores[scenario.Relay] + cores[scenario.Client] + cores[scenario.Destination] + cores[scenario.Service]
	r.Relays, r.WirePerPayload, r.ResentShare = figures.SummariseRelays(relays), figures.Ratio(wire, all.Traffic.Answered), relayed.resentShare()
	for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
		if length, sum := all.Periods[epoch], sums[epoch]; length >= time.Second/2 { // a sliver says nothing
			r.Circuits.MostOpen = max(r.Circuits.MostOpen, sum.ExitCircuits)
			e := Epoch{Epoch: epoch, Seconds: length.Seconds(), Circuits: sum.ExitCircuits, ResentShare: sum.resentShare(), Bands: figures.SummariseRelays(byEpoch[epoch]).Bands}
			if bands := figures.SummariseRelays(joiners[epoch]).Bands; len(bands) > 0 {
				e.JoinersUse = bands[len(bands)-1].Overall
			}
			r.Epochs = append(r.Epochs, e)
		}
	}
}

func (u Use) plus(other Use) Use {
	u.Add(other.Usage)
	return Use{u.Usage, u.Datagrams + other.Datagrams, u.Resent + other.Resent, u.ExitCircuits + other.ExitCircuits}
}

func (u Use) resentShare() float64 { return figures.Ratio(float64(u.Resent), float64(u.Datagrams)) }

// band returns the epoch's figures for a band, which are not numbers if none of its relays ran.
func (e Epoch) band(name string) figures.Band {
	if i := slices.IndexFunc(e.Bands, func(b figures.Band) bool { return b.Name == name }); i >= 0 {
		return e.Bands[i]
	}
	return figures.Band{Overall: math.NaN(), OverNetwork: math.NaN()}
}
