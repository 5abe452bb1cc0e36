// Package report turns a trial's raw record into figures.
package report

import (
	"lanternpost/bench/referee/internal/trial"
	"lanternpost/bench/referee/internal/wan"
	"lanternpost/lab/figures"
	"lanternpost/lab/scenario"
)

// Report is everything reported about one trial.
type Report struct {
	Scenario    string   `json:"scenario"`
	Adapter     []string `json:"adapter"`
	TCP         string   `json:"tcp_congestion_control"`
	Inspection  string   `json:"inspection"`
	OfferedMbit float64  `json:"offered_mbit"`
	Load        float64  `json:"load"` // offered payload over the bottleneck position's capacity

	Small       figures.Waits   `json:"small"`
	ColdFirst   figures.Waits   `json:"cold_first"` // the first message of each cold stream, if small
	Attachments figures.Waits   `json:"attachments"`
	Goodput     figures.Goodput `json:"goodput"`
	Floor       figures.Floor   `json:"propagation_floor"`
	Integrity   Integrity       `json:"integrity"`
	Relays      figures.Relays  `json:"relays"`
	// WirePerPayload is IP bytes sent by all hosts per payload byte answered.
	// Three relays and no overhead would make it 4.
	WirePerPayload float64        `json:"wire_bytes_per_payload_byte"`
	Rig            Rig            `json:"rig"`
	Hosts          []figures.Host `json:"hosts"`
}

// Integrity counts what went wrong with connections and content.
type Integrity struct {
	Closed      int `json:"breaks_closed"`
	GivenUp     int `json:"breaks_given_up"`
	FailedOpens int `json:"failed_opens"`
	Duplicates  int `json:"duplicates"`
	Corrupt     int `json:"corrupt"`
	OutOfOrder  int `json:"out_of_order"`
	// NotFromExit counts connections that reached the sink from a host that may not exit.
	NotFromExit int      `json:"not_from_exit"`
	Crashed     []string `json:"crashed"`
}

// New computes the report.
func New(name string, s *scenario.Scenario, r *trial.Result) *Report {
	report := &Report{
		Scenario:   name,
		Adapter:    r.Options.Adapter,
		TCP:        r.Options.TCPCongestion,
		Inspection: r.Inspection,
		Goodput:    figures.GoodputOf(s, r.Senders.Waits),
		Floor:      figures.FloorOf(s),
		Integrity:  integrity(s, r),
		Rig:        rig(s, r),
	}
	report.Small, report.ColdFirst, report.Attachments = figures.WaitsByClass(s, r.Senders.Waits)
	var relays []figures.Host
	for i, spec := range s.Hosts {
		cost := r.Cost.Hosts[i]
		h := figures.NewHost(spec.Name, spec.Mbit, r.Sending.Links[i], r.Cost.Period, cost.CPU, cost.PeakRSS)
		report.Hosts = append(report.Hosts, h)
		if spec.Kind == scenario.Relay {
			relays = append(relays, h)
		}
	}
	report.Relays = figures.SummariseRelays(relays)

	var offered, answered, wire float64
	for i, send := range s.Sends {
		offered += float64(send.Payload())
		if r.Senders.Waits[i] != figures.Never {
			answered += float64(send.Payload())
		}
	}
	for i := range s.Hosts {
		wire += float64(r.Sending.Links[i].Up.Bytes + r.Draining.Links[i].Up.Bytes)
	}
	report.OfferedMbit = figures.Mbit(offered, s.Duration())
	report.Load = figures.Ratio(report.OfferedMbit, s.BottleneckMbit())
	report.WirePerPayload = figures.Ratio(wire, answered)
	return report
}

func integrity(s *scenario.Scenario, r *trial.Result) Integrity {
	counts := Integrity{
		Closed:      r.Senders.Closed,
		GivenUp:     r.Senders.GivenUp,
		FailedOpens: r.Senders.FailedOpens,
		Duplicates:  r.Sink.Duplicates,
		Corrupt:     r.Senders.Corrupt + r.Sink.Corrupt,
		OutOfOrder:  r.Sink.OutOfOrder,
		Crashed:     r.Crashed,
	}
	for i, h := range s.Hosts {
		if !h.Exit {
			counts.NotFromExit += r.Sink.Peers[wan.Address(i)]
		}
	}
	return counts
}
