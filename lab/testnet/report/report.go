package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"lanternpost/internal/directory"
	"lanternpost/lab/figures"
	"lanternpost/lab/history"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/layout"
	"lanternpost/lab/testnet/plan"
	"lanternpost/lab/traffic/messages"
)

const (
	reportVersion    = 1
	listedViolations = 20
)

// Report is everything reported about one run. What the referee reports too has the same name.
type Report struct {
	Version     int     `json:"version"`
	Scenario    string  `json:"scenario"`
	Seed        uint64  `json:"seed"`
	Seconds     float64 `json:"seconds"`
	OfferedMbit float64 `json:"offered_mbit"`
	Load        float64 `json:"load"`
	Users       int     `json:"users"`
	WarmStreams int     `json:"warm_streams"`
	Faults      int     `json:"fault_actions"`

	Small       figures.Waits `json:"small"`
	Warm        figures.Waits `json:"warm"`
	Settled     figures.Waits `json:"open_before"`
	ColdFirst   figures.Waits `json:"cold_first"`
	Attachments figures.Waits `json:"attachments"`
	// Small messages due while no host had a fault, while only others than their own
	// client, entry, exit and inbox had, and while one of those had.
	Calm       figures.Waits `json:"no_fault"`
	Bystanding figures.Waits `json:"ends_intact"`
	Struck     figures.Waits `json:"ends_struck"`
	// Those due during a fault that spared their own client and inbox, and of these, those whose entry or exit had it.
	HostsUp    figures.Waits `json:"own_hosts_up"`
	PathStruck figures.Waits `json:"path_struck"`
	// Small replies, from when the service posted them: all, those held back, and those during a fault that spared their client and inbox.
	ToSource        figures.Waits `json:"to_source"`
	ToIdleSource    figures.Waits `json:"to_idle_source"`
	ToSourceHostsUp figures.Waits `json:"to_source_own_hosts_up"`
	Timeline        []Step        `json:"timeline"`
	Phases          []Phase       `json:"phases"`
	// MostCarried is the last phase before the first that was not carried, in a run with stairs.
	MostCarried *Phase `json:"most_carried,omitempty"`

	Goodput       figures.Goodput `json:"goodput"`
	BytesAnswered float64         `json:"share_of_bytes_answered"`
	Floor         figures.Floor   `json:"propagation_floor"`
	// PathFloor is over the paths that small messages really had, by their shortest leg.
	PathFloor figures.Spread `json:"path_floor"`

	Messages   history.Tally        `json:"messages"`
	Abandoned  int                  `json:"small_abandoned_with_a_disk"`
	Missed     int                  `json:"attachments_unanswered_with_room"`
	Broken     map[history.Kind]int `json:"broken_promises"`
	Violations []history.Violation  `json:"first_violations"`
	Directory  Directory            `json:"directory"`
	Circuits   Circuits             `json:"circuits"`

	Relays         figures.Relays `json:"relays"`
	Epochs         []Epoch        `json:"epochs"`
	WirePerPayload float64        `json:"wire_bytes_per_payload_byte"`
	// Reorder adds up each relay's own peak, so it is an upper bound.
	Reorder     Reorder            `json:"reorder_memory"`
	RelayCounts map[string]float64 `json:"relay_counters"`

	Memory map[scenario.Kind]Memory `json:"peak_memory_mb"`

	ResentShare float64 `json:"resent_share"` // of the relays' datagrams
	Cost        Cost    `json:"cost_per_gbit"`
	// LostBetween is the share of the packets that machines sent which no machine received.
	LostBetween float64   `json:"share_lost_between_machines"`
	Switches    *Switches `json:"switches,omitempty"`

	SenderP99Ms float64        `json:"sender_lateness_p99_ms"`
	Machines    []Machine      `json:"machines"`
	Problems    []string       `json:"problems"`
	Warnings    []string       `json:"warnings"`
	Hosts       []figures.Host `json:"hosts"`
}

// Step is the small messages due in one slice of the run.
type Step struct {
	FromSecond float64 `json:"from_second"`
	figures.Waits
	Settled     figures.Waits `json:"open_before"`
	OfferedMbit float64       `json:"offered_mbit"`
	GoodputMbit float64       `json:"goodput_mbit"` // of all messages answered in the slice
	Machines    MachinesStep  `json:"machines"`
}

// Directory says what was seen of the consensus.
type Directory struct {
	Epochs   int `json:"epochs_seen"`
	Compared int `json:"epochs_checked_for_growth"`
	Forked   int `json:"epochs_with_two_documents"`
	// Drills are those of the authority that saw the most, the founding's included.
	Drills []Drill        `json:"drills"`
	Last   *layout.Census `json:"last"`
}

// Circuits counts what the clients saw of their circuits and streams.
type Circuits struct {
	messages.Circuits
	MostOpen int `json:"most_open_at_an_epochs_end"`
	// BrokenIntact counts those of Broken whose client, entry, exit and inbox had no fault, and FirstBreaks lists some.
	BrokenIntact map[string]int `json:"broken_with_ends_intact"`
	FirstBreaks  []Break        `json:"first_breaks_with_ends_intact"`
}

// New checks a run's records against each other, and computes its figures.
func New(p *plan.Plan, records []*Record) (*Report, error) {
	all, err := merge(p, records)
	if err != nil {
		return nil, err
	}
	r := &Report{
		Version: reportVersion, Scenario: p.Name, Seed: p.Seed, Seconds: p.Length().Seconds(), Faults: len(p.Faults),
		Problems: all.Problems, Warnings: all.Warnings,
	}
	r.addTraffic(p, all.Traffic)
	r.addChecks(p, all)
	r.addUse(p, all)
	r.addMachines(p, records)
	r.addSwitches(p, records)
	r.addPhases(p, all.Traffic)
	r.addSpent(p, all.Traffic, records)
	return r, nil
}

func merge(p *plan.Plan, records []*Record) (*Record, error) {
	all, seen := NewRecord(p.Fingerprint(), 0), make([]bool, p.Machines)
	for _, r := range records {
		switch {
		case r.Plan != all.Plan || r.Machine < 0 || r.Machine >= p.Machines:
			return nil, fmt.Errorf("machine %d's record is of another plan", r.Machine)
		case seen[r.Machine]:
			return nil, fmt.Errorf("machine %d has two records", r.Machine)
		case !r.Zero.Equal(records[0].Zero):
			return nil, fmt.Errorf("machines %d and %d began at different times", records[0].Machine, r.Machine)
		}
		seen[r.Machine] = true
		all.Zero = r.Zero
		maps.Copy(all.Hosts, r.Hosts)
		maps.Copy(all.Drills, r.Drills)
		for epoch, length := range r.Periods {
			all.Periods[epoch] = max(all.Periods[epoch], length)
		}
		if all.Census == nil || r.Census != nil && r.Census.Epoch > all.Census.Epoch {
			all.Census = r.Census
		}
		all.Absorb(r)
		all.Problems, all.Warnings = append(all.Problems, r.Problems...), append(all.Warnings, r.Warnings...)
	}
	// Without a client's or an inbox's side, the other side's history would prove nothing.
	for host, h := range p.Hosts {
		machine := p.Placement[host]
		if !seen[machine] && h.Kind != scenario.Relay && h.Kind != scenario.Authority {
			all.Problems = append(all.Problems, fmt.Sprintf("machine %d, which ran %s, has no record, so the check is incomplete", machine, h.Name))
		}
	}
	if len(records) < p.Machines {
		all.Warnings = append(all.Warnings, fmt.Sprintf("only %d of %d machines have a record", len(records), p.Machines))
	}
	return all, nil
}

func (r *Report) addTraffic(p *plan.Plan, t Traffic) {
	r.OfferedMbit, r.Users, r.WarmStreams = figures.Mbit(t.Offered, p.Length()), t.Users, t.WarmStreams
	r.Load, r.BytesAnswered = figures.Ratio(r.OfferedMbit, p.BottleneckMbit()), figures.Ratio(t.Answered, t.Offered)
	for class, waits := range r.classes() {
		*waits = t.Waits[class].Waits()
	}
	timeline := Histograms[int]{}
	timeline.merge(t.SettledTimeline)
	timeline.merge(t.LateTimeline)
	for _, step := range slices.Sorted(maps.Keys(timeline)) {
		r.Timeline = append(r.Timeline, Step{
			FromSecond: float64(step) * p.Step().Seconds(), Waits: timeline[step].Waits(),
			Settled: t.SettledTimeline[step].Waits(), OfferedMbit: figures.Mbit(t.Due[step], p.Step()), GoodputMbit: figures.Mbit(t.Carried[step], p.Step()),
		})
	}
	r.Goodput = figures.Goodput{Total: figures.Mbit(t.AnsweredInTime, p.Length()), AttachmentP10: t.Rates.Quantile(0.1), AttachmentP50: t.Rates.Quantile(0.5)}
	ends := map[figures.Ends]float64{}
	for from, counts := range t.Regions {
		for to, count := range counts {
			ends[figures.Ends{From: from, To: to}] = count
		}
	}
	r.Floor = figures.PropagationFloor(p.Scenario, ends)
	r.PathFloor = figures.Spread{P50: t.Floors.Quantile(0.5), P99: t.Floors.Quantile(0.99)}
	r.Circuits, r.Abandoned, r.SenderP99Ms = Circuits{Circuits: t.Circuits}, t.Abandoned, t.Lateness.Quantile(0.99)
	r.Missed = t.Room.missed(p)
}

func (r *Report) classes() map[Class]*figures.Waits {
	return map[Class]*figures.Waits{
		Small: &r.Small, Warm: &r.Warm, Settled: &r.Settled, ColdFirst: &r.ColdFirst, Attachments: &r.Attachments,
		Calm: &r.Calm, Bystanding: &r.Bystanding, Struck: &r.Struck, HostsUp: &r.HostsUp, PathStruck: &r.PathStruck,
		ToSource: &r.ToSource, ToIdleSource: &r.ToIdleSource, ToSourceHostsUp: &r.ToSourceHostsUp,
	}
}

func (r *Report) addChecks(p *plan.Plan, all *Record) {
	var found []history.Violation
	r.Messages, found = all.Streams.Check()
	found = append(all.Directory.Check(directory.Grace(time.Duration(p.Epoch))), found...)
	r.Broken, r.Violations = map[history.Kind]int{}, found[:min(len(found), listedViolations)]
	for _, v := range found {
		r.Broken[v.Kind] += v.Count
	}
	r.Directory = Directory{Epochs: len(all.Directory.Epochs), Last: all.Census}
	for _, e := range all.Directory.Epochs {
		if e.Compared {
			r.Directory.Compared++
		}
		if len(e.Hashes) > 1 {
			r.Directory.Forked++
		}
	}
	for _, authority := range p.OfKind(scenario.Authority) {
		if drills := all.Drills[authority]; len(drills) > len(r.Directory.Drills) {
			r.Directory.Drills = drills
		}
	}
	for i, drill := range r.Directory.Drills {
		r.Directory.Drills[i].Second = drill.Ended.Sub(all.Zero).Seconds()
	}
}

// ErrUnanswered means that every promise held, but something that should have been answered in time was not.
var ErrUnanswered = errors.New("went unanswered")

// Err returns why the run failed, or nil if it passed.
func (r *Report) Err() error {
	switch {
	case len(r.Broken) > 0:
		return fmt.Errorf("promises were broken: %s", list(r.Broken))
	case len(r.Problems) > 0:
		return errors.New(r.Problems[0])
	case r.Small.Never > r.Abandoned:
		return fmt.Errorf("%d small messages %w", r.Small.Never-r.Abandoned, ErrUnanswered)
	case r.ToIdleSource.Never > 0:
		return fmt.Errorf("%d small messages that asked for a later reply %w", r.ToIdleSource.Never, ErrUnanswered)
	case r.Missed > 0:
		return fmt.Errorf("%d attachments %w, while there was room for more than the network carried", r.Missed, ErrUnanswered)
	}
	return nil
}

// Write saves the report as JSON.
func (r *Report) Write(path string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
