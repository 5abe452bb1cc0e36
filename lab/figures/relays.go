package figures

import (
	"math"
	"slices"
	"time"

	"lanternpost/lab/netem"
)

// Host is one host's figures up to the last send.
type Host struct {
	Name string  `json:"name"`
	Mbit float64 `json:"mbit"`
	netem.Usage
	// Utilisation is the busier direction's share of the cap in hosts.csv.
	Utilisation float64 `json:"utilisation"`
	CPUSeconds  float64 `json:"cpu_seconds"`
	PeakRSSMB   float64 `json:"peak_rss_mb"`
}

// NewHost describes a host whose link carried usage over period.
func NewHost(name string, mbit float64, usage netem.Usage, period, cpu time.Duration, peakRSS int64) Host {
	return Host{
		Name:        name,
		Mbit:        mbit,
		Usage:       usage,
		Utilisation: Mbit(float64(max(usage.Up.Bytes, usage.Down.Bytes)), period) / mbit,
		CPUSeconds:  cpu.Seconds(),
		PeakRSSMB:   float64(peakRSS) / 1e6,
	}
}

// Relays describes the relays up to the last send.
type Relays struct {
	Bands []Band `json:"bands"`
	// CPUSecondsPerGB is the relays' CPU time per 10^9 IP bytes that they sent.
	CPUSecondsPerGB float64 `json:"cpu_seconds_per_gb"`
	MedianRSSMB     float64 `json:"median_peak_rss_mb"`
	MaxRSSMB        float64 `json:"max_peak_rss_mb"`
}

// Band gives the link utilisation of the relays in one range of capacity.
type Band struct {
	Name        string  `json:"mbit"`
	Relays      int     `json:"relays"`
	Overall     float64 `json:"overall"`      // weighted by capacity
	OverNetwork float64 `json:"over_network"` // Overall, over that of all relays
	Min         float64 `json:"min"`
	Median      float64 `json:"median"`
	Max         float64 `json:"max"`
	StdDev      float64 `json:"std_dev"`
	BufferDrops float64 `json:"buffer_drop_share"` // of packets, both ways
}

var bands = []struct {
	name     string
	from, to float64
}{{"1-5", 0, 5}, {"5-20", 5, 20}, {"20-100", 20, 100}, {"100+", 100, math.Inf(1)}, {"all", 0, math.Inf(1)}}

// BandOf names the band of a link.
func BandOf(mbit float64) string {
	i := 0
	for mbit >= bands[i].to {
		i++
	}
	return bands[i].name
}

// SummariseRelays describes the hosts, all of which are relays.
func SummariseRelays(all []Host) Relays {
	var rss []float64
	var cpu, sent float64
	for _, h := range all {
		rss = append(rss, h.PeakRSSMB)
		cpu, sent = cpu+h.CPUSeconds, sent+float64(h.Up.Bytes)
	}
	slices.Sort(rss)
	r := Relays{CPUSecondsPerGB: Ratio(cpu, sent/1e9), MedianRSSMB: Quantile(rss, 0.5), MaxRSSMB: Quantile(rss, 1)}
	for _, b := range bands {
		members := slices.DeleteFunc(slices.Clone(all), func(h Host) bool { return h.Mbit < b.from || h.Mbit >= b.to })
		if len(members) > 0 {
			r.Bands = append(r.Bands, band(b.name, members))
		}
	}
	for i := range r.Bands {
		r.Bands[i].OverNetwork = Ratio(r.Bands[i].Overall, r.Bands[len(r.Bands)-1].Overall)
	}
	return r
}

func band(name string, members []Host) Band {
	var shares []float64
	var used, capacity, sum, squares, passed, dropped float64
	for _, h := range members {
		shares = append(shares, h.Utilisation)
		used, capacity = used+h.Utilisation*h.Mbit, capacity+h.Mbit
		sum, squares = sum+h.Utilisation, squares+h.Utilisation*h.Utilisation
		passed += float64(h.Up.Packets + h.Down.Packets)
		dropped += float64(h.Up.BufferDrops + h.Down.BufferDrops)
	}
	slices.Sort(shares)
	n := float64(len(shares))
	return Band{
		Name:        name,
		Relays:      len(members),
		Overall:     used / capacity,
		Min:         shares[0],
		Median:      Quantile(shares, 0.5),
		Max:         shares[len(shares)-1],
		StdDev:      math.Sqrt(max(squares/n-sum*sum/(n*n), 0)),
		BufferDrops: Ratio(dropped, passed+dropped),
	}
}
