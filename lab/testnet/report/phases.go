package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/journal"
	"lanternpost/lab/testnet/plan"
)

const (
	// breakLag is how long after a host's trouble a broken circuit is still put down to it.
	breakLag     = 30 * time.Second
	listedBreaks = 100
	listedHosts  = 8
	keptHosts    = 100 // of the slow ones, for each phase of a record
	// window is the length of the parts of a phase whose waits are also given apart.
	window = 10 * time.Second
)

// Phase sums up the messages that were due in one part of a run.
type Phase struct {
	Name        string  `json:"name"`
	FromSecond  float64 `json:"from_second"`
	Seconds     float64 `json:"seconds"`
	OfferedMbit float64 `json:"offered_mbit"`
	GoodputMbit float64 `json:"goodput_mbit"` // of all messages answered in the phase

	SmallPerSecond float64        `json:"small_per_second"`
	Warm           figures.Waits  `json:"warm"`
	Settled        figures.Waits  `json:"open_before"`
	ColdFirst      figures.Waits  `json:"cold_first"`
	Intact         figures.Waits  `json:"ends_intact"` // whether or not others had a fault
	Receipts       figures.Waits  `json:"receipts"`
	Replies        figures.Waits  `json:"replies"`
	PathFloor      figures.Spread `json:"path_floor"`
	Attachments    figures.Waits  `json:"attachments"`
	BulkAnswered   float64        `json:"share_of_attachment_bytes_answered"`
	Windows        []Window       `json:"by_10_s"`
	Replicated     Replicated     `json:"replicated_inbox,omitzero"`

	Broken       int            `json:"circuits_broken"`
	BrokenIntact map[string]int `json:"broken_with_ends_intact"`
	Reorder      int64          `json:"most_reorder_bytes"`
	Slowest      []SlowHost     `json:"slowest_hosts"`
	Spent        Spent          `json:"time_spent"`
}

// Window is the p99 of the small messages due in ten seconds of a phase, or in what is left of it.
type Window struct {
	FromSecond float64      `json:"from_second"`
	Warm       figures.Wait `json:"warm_p99_ms"`
	Intact     figures.Wait `json:"ends_intact_p99_ms"`
}

func (p Phase) worstWindow() (worst Window) {
	for _, w := range p.Windows {
		worst.Warm, worst.Intact = max(worst.Warm, w.Warm), max(worst.Intact, w.Intact)
	}
	return worst
}

// carried reports whether the warm p99 was under a second, and 99% of the attachments' bytes arrived.
func (p Phase) carried() bool {
	return p.Warm.P99 < 1000 && (p.Attachments.Count == 0 || p.BulkAnswered >= 0.99)
}

// mostCarried climbs the calm phases up to the last stair, and stops before the first that was not carried.
func mostCarried(phases []Phase) (most *Phase) {
	for i := range phases[:lastStair(phases)+1] {
		if name := phases[i].Name; name == plan.Outage || name == plan.Recovery || name == plan.Recovered {
			continue
		}
		if !phases[i].carried() {
			break
		}
		most = &phases[i]
	}
	return most
}

// lastStair returns -1 for a run without stairs.
func lastStair(phases []Phase) int {
	last := len(phases) - 1
	for last >= 0 && !strings.HasPrefix(phases[last].Name, plan.Stair) {
		last--
	}
	return last
}

// SlowHost is a client, entry, exit or inbox, with its share of the small messages that waited over a second although their ends were intact.
type SlowHost struct {
	Name    string  `json:"name"`
	Machine int     `json:"machine"`
	Share   float64 `json:"share_of_slow"`
}

// Break is a circuit that ended without its user closing it.
type Break struct {
	Second float64 `json:"second"`
	Cause  string  `json:"cause"`
	Client string  `json:"client"`
	Entry  string  `json:"entry"`
	Exit   string  `json:"exit"`
}

// phaseTraffic is a record's part of a Phase.
type phaseTraffic struct {
	Waits                 Histograms[Class]
	Warm, Intact          Histograms[int] // by window
	Floors                figures.Histogram
	Offered, Carried      float64
	Bulk, BulkAnswered    float64
	PeersSmall, PeersBulk float64 `json:",omitempty"` // answered by the replicated inbox
	Broken                int
	BrokenIntact          map[string]int
	Slow                  map[int]int // by host
	Spent                 spending
}

// phasesTraffic makes each phase's on first use.
type phasesTraffic map[int]*phaseTraffic

func (p phasesTraffic) of(phase int) *phaseTraffic {
	if p[phase] == nil {
		p[phase] = &phaseTraffic{
			Waits: Histograms[Class]{}, Warm: Histograms[int]{}, Intact: Histograms[int]{},
			Floors: figures.Histogram{}, BrokenIntact: map[string]int{}, Slow: map[int]int{}, Spent: newSpending(),
		}
	}
	return p[phase]
}

func (t *phaseTraffic) merge(other *phaseTraffic) {
	t.Waits.merge(other.Waits)
	t.Warm.merge(other.Warm)
	t.Intact.merge(other.Intact)
	t.Floors.Merge(other.Floors)
	t.Offered, t.Carried = t.Offered+other.Offered, t.Carried+other.Carried
	t.Bulk, t.BulkAnswered, t.Broken = t.Bulk+other.Bulk, t.BulkAnswered+other.BulkAnswered, t.Broken+other.Broken
	t.PeersSmall, t.PeersBulk = t.PeersSmall+other.PeersSmall, t.PeersBulk+other.PeersBulk
	addCounts(t.BrokenIntact, other.BrokenIntact)
	addCounts(t.Slow, other.Slow)
	t.Spent.merge(other.Spent)
}

func (t *phaseTraffic) addAttachment(payload float64, wait time.Duration) {
	t.Waits.of(Attachments).AddWait(coarse(wait))
	t.Bulk += payload
	if wait != figures.Never {
		t.BulkAnswered += payload
	}
}

func (t *phaseTraffic) addIntact(window int, wait time.Duration, ends ...int) {
	t.Intact.of(window).AddWait(coarse(wait))
	if wait > time.Second || wait == figures.Never {
		for _, host := range ends {
			t.Slow[host]++
		}
	}
}

func (t *phaseTraffic) slowest() []int {
	return slices.SortedFunc(maps.Keys(t.Slow), func(a, b int) int { return cmp.Or(t.Slow[b]-t.Slow[a], a-b) })
}

// forgetRareHosts keeps a record small, since an overload makes thousands of hosts slow now and then.
func (p phasesTraffic) forgetRareHosts() {
	for _, t := range p {
		for _, host := range t.slowest()[min(len(t.Slow), keptHosts):] {
			delete(t.Slow, host)
		}
	}
}

func (f folder) addBreak(client int, e journal.Event) {
	at, entry, exit := time.Duration(e.Time.UnixNano()-f.zero), int(e.Ends[0]), int(e.Ends[1])
	phase := f.Phases.of(f.plan.PhaseAt(at))
	phase.Broken++
	// A spare circuit has no heartbeat, so it may learn only minutes later that its exit has restarted.
	if f.troubles.Between(at-breakLag-e.Span, at, client, entry, exit, int(e.Number)) {
		return
	}
	phase.BrokenIntact[e.Text]++
	if hosts := f.plan.Hosts; len(f.Breaks) < listedBreaks {
		f.Breaks = append(f.Breaks, Break{at.Seconds(), e.Text, hosts[client].Name, hosts[entry].Name, hosts[exit].Name})
	}
}

// addPhases needs the timeline.
func (r *Report) addPhases(p *plan.Plan, t Traffic) {
	r.Circuits.BrokenIntact = map[string]int{}
	for _, phase := range t.Phases {
		addCounts(r.Circuits.BrokenIntact, phase.BrokenIntact)
	}
	slices.SortFunc(t.Breaks, func(a, b Break) int { return cmp.Compare(a.Second, b.Second) })
	r.Circuits.FirstBreaks = t.Breaks[:min(len(t.Breaks), listedBreaks)]

	phases := p.Phases
	if len(phases) == 0 {
		phases = []plan.Phase{{Name: "all"}}
	}
	for i, phase := range phases {
		from, until := time.Duration(phase.From), p.Length()
		if i+1 < len(phases) {
			until = time.Duration(phases[i+1].From)
		}
		r.Phases = append(r.Phases, t.Phases.of(i).sum(p, phase, until-from))
	}
	for _, step := range r.Timeline {
		phase := &r.Phases[p.PhaseAt(time.Duration(step.FromSecond*float64(time.Second)))]
		phase.Reorder = max(phase.Reorder, step.Machines.Reorder)
	}
	r.MostCarried = mostCarried(r.Phases)
}

func (t *phaseTraffic) sum(p *plan.Plan, phase plan.Phase, length time.Duration) Phase {
	s := Phase{
		Name: phase.Name, FromSecond: time.Duration(phase.From).Seconds(), Seconds: length.Seconds(),
		OfferedMbit: figures.Mbit(t.Offered, length), GoodputMbit: figures.Mbit(t.Carried, length),
		Warm: t.Warm.all().Waits(), Settled: t.Waits[Settled].Waits(), ColdFirst: t.Waits[ColdFirst].Waits(), Intact: t.Intact.all().Waits(),
		Receipts: t.Waits[Receipts].Waits(), Replies: t.Waits[ToSource].Waits(),
		PathFloor:   figures.Spread{P50: t.Floors.Quantile(0.5), P99: t.Floors.Quantile(0.99)},
		Attachments: t.Waits[Attachments].Waits(), BulkAnswered: figures.Ratio(t.BulkAnswered, t.Bulk),
		Broken: t.Broken, BrokenIntact: t.BrokenIntact, Replicated: t.replicated(length),
	}
	for i := 0; time.Duration(i)*window < length; i++ {
		s.Windows = append(s.Windows, Window{s.FromSecond + float64(i)*window.Seconds(), t.Warm[i].Waits().P99, t.Intact[i].Waits().P99})
	}
	s.SmallPerSecond = figures.Ratio(float64(s.Warm.Count+s.ColdFirst.Count), s.Seconds)
	slow := s.Intact.OverOneSecond * float64(s.Intact.Count)
	for _, host := range t.slowest() {
		if host < len(p.Hosts) && len(s.Slowest) < listedHosts { // a cold stream's entry and exit are not known yet
			s.Slowest = append(s.Slowest, SlowHost{p.Hosts[host].Name, p.Placement[host], figures.Ratio(float64(t.Slow[host]), slow)})
		}
	}
	return s
}

func (r *Report) phaseTable(b *figures.Page) {
	if len(r.Phases) < 2 {
		return
	}
	row := func(name, format string, value func(Phase) any) {
		fmt.Fprintf(b, "\n%-26s", name)
		for _, phase := range r.Phases {
			fmt.Fprintf(b, " %10"+format, value(phase))
		}
	}
	row("by phase", "s", func(p Phase) any { return p.Name })
	row("from second", ".0f", func(p Phase) any { return p.FromSecond })
	row("offered (Mbit/s)", ".0f", func(p Phase) any { return p.OfferedMbit })
	row("goodput (Mbit/s)", ".0f", func(p Phase) any { return p.GoodputMbit })
	row("attachments answered (%)", ".2f", func(p Phase) any { return 100 * p.BulkAnswered })
	row("attachment p50 (ms)", "v", func(p Phase) any { return p.Attachments.P50 })
	row("small, a second", ".0f", func(p Phase) any { return p.SmallPerSecond })
	row("warm p50 (ms)", "v", func(p Phase) any { return p.Warm.P50 })
	row("warm p99", "v", func(p Phase) any { return p.Warm.P99 })
	row("in the worst 10 s", "v", func(p Phase) any { return p.worstWindow().Warm })
	row("distance alone, p99", ".0f", func(p Phase) any { return p.PathFloor.P99 })
	row("open before, p99", "v", func(p Phase) any { return p.Settled.P99 })
	row("ends intact, p99", "v", func(p Phase) any { return p.Intact.P99 })
	row("in the worst 10 s", "v", func(p Phase) any { return p.worstWindow().Intact })
	row("ends intact, p99.9", "v", func(p Phase) any { return p.Intact.P999 })
	row("their receipts' p50", "v", func(p Phase) any { return p.Receipts.P50 })
	row("their receipts' p99", "v", func(p Phase) any { return p.Receipts.P99 })
	row("their replies' p99", "v", func(p Phase) any { return p.Replies.P99 })
	if slices.ContainsFunc(r.Phases, func(p Phase) bool { return p.Replicated.Receipts.Count > 0 }) {
		row("replicated inbox: small", ".0f", func(p Phase) any { return p.Replicated.SmallPerSecond })
		row("its attachments (Mbit/s)", ".0f", func(p Phase) any { return p.Replicated.BulkMbit })
		row("its receipts' p99", "v", func(p Phase) any { return p.Replicated.Receipts.P99 })
		row("its idle replies' p99", "v", func(p Phase) any { return p.Replicated.IdleReplies.P99 })
	}
	row("circuits broken", "d", func(p Phase) any { return p.Broken })
	row("with their ends intact", "d", func(p Phase) any { return total(p.BrokenIntact) })
	row("reorder memory (MB)", ".0f", func(p Phase) any { return float64(p.Reorder) / 1e6 })
	b.Line("")
	if most := r.MostCarried; most != nil {
		b.Line("highest load carried: %.0f Mbit/s offered in %s, with %.0f of goodput", most.OfferedMbit, most.Name, most.GoodputMbit)
	} else if lastStair(r.Phases) >= 0 {
		b.Line("highest load carried: none")
	}
	for _, phase := range r.Phases {
		if !phase.carried() && len(phase.Slowest) > 0 {
			var hosts []string
			for _, h := range phase.Slowest[:min(len(phase.Slowest), 3)] {
				hosts = append(hosts, fmt.Sprintf("%s on machine %d (%.0f%%)", h.Name, h.Machine, 100*h.Share))
			}
			b.Line("slow messages in %s had in common: %s", phase.Name, strings.Join(hosts, ", "))
		}
	}
}

func total(counts map[string]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}
