package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lanternpost/lab/figures"
	"lanternpost/lab/scenario"
)

const listedEpochs = 12

// Text renders the report for a person.
func (r *Report) Text() string {
	var b figures.Page
	b.Line("%s, seed %d: %d users, %.1f Mbit/s offered for %.0f s, load %.2f, %d fault actions", r.Scenario, r.Seed, r.Users, r.OfferedMbit, r.Seconds, r.Load, r.Faults)
	if r.Directory.Last != nil {
		b.Line("%v", r.Directory.Last)
	}
	b.WaitsHeading()
	classes := []Class{Small, Warm, ColdFirst, Attachments, ToSource}
	if r.ToIdleSource.Count > 0 {
		classes = append(classes, ToIdleSource)
	}
	if r.Faults > 0 {
		classes = append(classes, Calm, Bystanding, Struck, HostsUp, PathStruck, ToSourceHostsUp)
	}
	for _, class := range classes {
		b.Waits(string(class), *r.classes()[class])
	}
	b.Floor(r.Floor)
	b.Line("floor of the paths used, by their shortest leg, p50/p99 (ms): %.0f/%.0f", r.PathFloor.P50, r.PathFloor.P99)
	b.Goodput(r.Goodput)
	b.Line("payload answered: %.2f%%", 100*r.BytesAnswered)

	b.Relays(r.Relays, r.WirePerPayload)
	r.epochTable(&b)
	b.Line("\nreorder memory: at most %.2f MB in all, %.2f MB at one relay", float64(r.Reorder.Total)/1e6, float64(r.Reorder.OneRelay)/1e6)
	b.Line("circuits: %d built, %d open at once; closed: %s", r.Circuits.Built, r.Circuits.MostOpen, list(r.Circuits.Closed))
	b.Line("from time zero: %d rebuilt; broken: %s; not built: %s", r.Circuits.Rebuilt, list(r.Circuits.Broken), list(r.Circuits.NotBuilt))
	b.Line("broken with their ends intact: %s", list(r.Circuits.BrokenIntact))
	b.Line("resent by relays: %.2f%% of their packets", 100*r.ResentShare)
	b.Line("refused by relays: %s", list(r.counters("refusals")))
	b.Line("dropped by relays: %s", list(r.counters("drops")))
	b.Line("streams ended: %s", list(r.Circuits.StreamsEnded))
	c := r.Cost
	b.Line("per Gbit/s: %.1f cores (relays %.1f, clients %.1f, inboxes %.1f), %.0f datagrams a second",
		c.Cores, c.CoresByKind[scenario.Relay], c.CoresByKind[scenario.Client], c.CoresByKind[scenario.Destination]+c.CoresByKind[scenario.Service], c.Datagrams)
	b.Line("the rig's cores per Gbit/s: switches %.2f, supervisors %.2f; hosts, rig and all else on the machines %.1f, of which %.1f were stolen", c.Switches, c.Supervisors, c.AllCores, c.Stolen)
	r.memoryLine(&b)
	r.machineLines(&b)
	r.Switches.lines(&b)
	r.phaseTable(&b)
	r.spentTable(&b)
	r.timelineTable(&b)
	r.verdict(&b)
	return b.String()
}

func (r *Report) epochTable(b *figures.Page) {
	if len(r.Epochs) < 2 {
		return
	}
	epochs := r.Epochs[max(len(r.Epochs)-listedEpochs, 0):]
	row := func(name, format string, value func(Epoch) float64) {
		fmt.Fprintf(b, "\n%-14s", name)
		for _, e := range epochs {
			fmt.Fprintf(b, format, value(e))
		}
	}
	row("by epoch", " %5.0f", func(e Epoch) float64 { return float64(e.Epoch) })
	row("all, use (%)", " %5.1f", func(e Epoch) float64 { return 100 * e.band("all").Overall })
	for _, band := range r.Relays.Bands[:len(r.Relays.Bands)-1] {
		row(band.Name+", of all", " %5.2f", func(e Epoch) float64 { return e.band(band.Name).OverNetwork })
	}
	if slices.ContainsFunc(epochs, func(e Epoch) bool { return e.JoinersUse > 0 }) {
		row("joined, of all", " %5.2f", func(e Epoch) float64 { return e.JoinersUse / e.band("all").Overall })
	}
	row("resent (%)", " %5.1f", func(e Epoch) float64 { return 100 * e.ResentShare })
	b.Line("")
}

func (r *Report) memoryLine(b *figures.Page) {
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(r.Memory)) {
		kinds = append(kinds, fmt.Sprintf("%s %.0f/%.0f", kind, r.Memory[kind].Median, r.Memory[kind].Most))
	}
	b.Line("peak memory of a process, median/most (MB): %s", strings.Join(kinds, ", "))
}

// timelineTable is for runs on several machines, where a step's figures may be the machines' doing.
func (r *Report) timelineTable(b *figures.Page) {
	if len(r.Machines) < 2 {
		return
	}
	b.Line("\n%6s %8s %7s %7s %9s %8s %9s %7s %15s %7s %8s %8s %10s %15s", "second", "Mbit/s", "p50", "p99", "open p99", "over 1 s", "busy (%)", "stolen", "packets out/s", "lost", "dropped", "shedding", "reorder MB", "switch ms, lost")
	for _, s := range r.Timeline {
		m := s.Machines
		b.Line("%6.0f %8.0f %7v %7v %9v %7.1f%% %5.0f/%3.0f %3.0f/%3.0f %7.0f/%7.0f %6.2f%% %8d %8d %10.0f %6d %8d", s.FromSecond, s.GoodputMbit, s.P50, s.P99, s.Settled.P99,
			100*s.OverOneSecond, 100*m.MedianBusy, 100*m.MostBusy, 100*m.MedianStolen, 100*m.MostStolen, m.MedianOut, m.MostOut, 100*m.Lost, m.Dropped, m.Shedding, float64(m.Reorder)/1e6, m.SwitchLateP99, m.SwitchLost)
	}
}

func (r *Report) verdict(b *figures.Page) {
	m := r.Messages
	b.Line("\nmessages: %d sent, %d acknowledged, %d refused, %d unknown; %d stored; %d replies received", m.Sent, m.Saved, m.Refused, m.Unknown, m.Stored, m.Replies)
	if r.Abandoned+m.WithDisk > 0 {
		b.Line("lost disks left %d small messages unanswered, and inboxes without %d acknowledged ones", r.Abandoned, m.WithDisk)
	}
	b.Line("directory: %d epochs seen, %d checked for growth, %d with two documents", r.Directory.Epochs, r.Directory.Compared, r.Directory.Forked)
	for _, drill := range r.Directory.Drills {
		if drill.Second >= 0 {
			b.Line("a drill ended in second %.0f, and %d of %d relays answered", drill.Second, drill.Answered, drill.Called)
		}
	}
	for _, v := range r.Violations {
		b.Line("BROKEN: %s (%d), %s", v.Kind, v.Count, v.Detail)
	}
	for _, problem := range r.Problems[:min(len(r.Problems), listedViolations)] {
		b.Line("PROBLEM: %s", problem)
	}
	for _, warning := range r.Warnings[:min(len(r.Warnings), listedViolations)] {
		b.Line("warning: %s", warning)
	}
	if err := r.Err(); err != nil {
		b.Line("FAILED: %v", err)
	} else if r.Attachments.Never > 0 {
		b.Line("PASSED: nothing lost, repeated or out of order; %d attachments lacked room or an end to answer them", r.Attachments.Never)
	} else {
		b.Line("PASSED: nothing lost, repeated or out of order")
	}
}

// counters picks the relays' counters of one group.
func (r *Report) counters(group string) map[string]int {
	picked := map[string]int{}
	for name, count := range r.RelayCounts {
		if item, member := strings.CutPrefix(name, group+"."); member {
			picked[item] += int(count)
		}
	}
	return picked
}

func list[K ~string](counts map[K]int) string {
	var items []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		items = append(items, fmt.Sprintf("%s (%d)", key, counts[key]))
	}
	return cmp.Or(strings.Join(items, ", "), "none")
}
