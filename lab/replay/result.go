package replay

import (
	"slices"
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/history"
	"lanternpost/lab/scenario"
	"lanternpost/lab/traffic"
)

// Result is what a run measured. Its Figures cover the whole run, with the drain.
type Result struct {
	Scenario *scenario.Scenario
	Figures
	Waits    []time.Duration // by send, or figures.Never
	Failures []Failure
	Drills   []Drill
	// Distance is what propagation alone would make small messages wait, on their shortest legs.
	Distance figures.Waits
	// Least is the same for attachments.
	Least LeastWaits
	// Goodput counts the messages that were answered by the time of the last send.
	Goodput figures.Goodput
	// GivenUp counts connections that a sender dropped for lack of progress, or a stream as the oldest of too many spares.
	// A move to a successor shows only in Config.OnCircuit.
	GivenUp int
	// Damaged counts messages that arrived corrupt or out of order.
	Damaged int
	// Violations are the broken promises. Play does not look for them.
	Violations []history.Violation
	// Trace is a hash of every packet. An exact build gives the same for the same Config.
	Trace uint64

	links   []Link
	seconds []second
}

// Figures describe a period. Waits are of the messages that were sent in it.
type Figures struct {
	Period                        time.Duration
	Small, ColdFirst, Attachments figures.Waits
	// OfferedMbit is the payload that was due, and CarriedMbit what reached the far end.
	OfferedMbit, CarriedMbit float64
	// TCPUpMbit and TCPDownMbit are the payload of all competing flows.
	TCPUpMbit, TCPDownMbit float64
	// Broken counts established circuits that failed, and FailedOpens the others.
	Broken, FailedOpens int
	// Relays adds up the relays' counts.
	Relays Counts
	// ResentShare is of the datagrams that relays sent.
	ResentShare float64
	// WirePerPayload is the IP bytes that all hosts sent, over the payload carried.
	WirePerPayload float64
	// PacketsPerMessage is the datagrams that relays sent, over the messages that were due.
	PacketsPerMessage float64
	// Links lists the hosts in the scenario's order, and then the trunks.
	Links []Link
}

// Link is a host or a trunk, over a period.
type Link struct {
	Name string
	Kind scenario.Kind
	Mbit float64 // as in the scenario
	Counts
	UpMbit, DownMbit float64
	host             int
}

// Link finds a host or a trunk by name. It panics if there is none.
func (f Figures) Link(name string) Link {
	return f.Links[slices.IndexFunc(f.Links, func(l Link) bool { return l.Name == name })]
}

func (r *Result) conclude(senders traffic.Outcome, sink traffic.SinkTally) {
	r.GivenUp, r.Damaged = senders.GivenUp, senders.Corrupt+sink.Corrupt+sink.OutOfOrder
	r.setWaits(senders.Waits)
}

func (r *Result) setWaits(waits []time.Duration) {
	r.Waits, r.Goodput = waits, figures.GoodputOf(r.Scenario, waits)
	r.Figures = r.Between(0, time.Duration(len(r.seconds))*time.Second)
}

// Between returns the figures of a period, whose ends it rounds down to whole seconds.
func (r *Result) Between(from, to time.Duration) Figures {
	first, last := min(int(from/time.Second), len(r.seconds)), min(int(to/time.Second), len(r.seconds))
	from, to = time.Duration(first)*time.Second, time.Duration(last)*time.Second
	f := Figures{Period: to - from, Links: slices.Clone(r.links)}
	rate := func(bytes int64) float64 { return figures.Mbit(float64(bytes), f.Period) }

	sent := *r.Scenario
	sendsBefore := func(at time.Duration) int {
		n, _ := slices.BinarySearchFunc(r.Scenario.Sends, at, func(s scenario.Send, at time.Duration) int { return int(s.At - at) })
		return n
	}
	sent.Sends = sent.Sends[sendsBefore(from):sendsBefore(to)]
	f.Small, f.ColdFirst, f.Attachments = figures.WaitsByClass(&sent, r.Waits[sendsBefore(from):])
	for _, send := range sent.Sends {
		f.OfferedMbit += rate(int64(send.Payload()))
	}
	for _, failure := range r.Failures {
		switch {
		case failure.At < from || failure.At >= to:
		case failure.Established:
			f.Broken++
		default:
			f.FailedOpens++
		}
	}

	for _, s := range r.seconds[first:last] {
		f.CarriedMbit += rate(s.carried)
		f.TCPUpMbit += rate(s.tcpUp)
		f.TCPDownMbit += rate(s.tcpDown)
		for i, counts := range s.links {
			f.Links[i].merge(counts)
		}
	}
	wireMbit := 0.0
	for i := range f.Links {
		l := &f.Links[i]
		l.UpMbit, l.DownMbit = rate(l.Up.Bytes), rate(l.Down.Bytes)
		if l.Kind == scenario.Relay {
			f.Relays.merge(l.Counts)
		}
		if l.Kind != trunkKind && l.Kind != competitor {
			wireMbit += l.UpMbit
		}
	}
	f.ResentShare = figures.Ratio(float64(f.Relays.Resent), float64(f.Relays.Datagrams))
	f.WirePerPayload = figures.Ratio(wireMbit, f.CarriedMbit)
	f.PacketsPerMessage = figures.Ratio(float64(f.Relays.Datagrams), float64(len(sent.Sends)))
	return f
}

// Sending returns the figures up to the last send.
func (r *Result) Sending() Figures { return r.Between(0, r.Scenario.Duration()+time.Second) }
