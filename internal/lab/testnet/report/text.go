package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lanternpost/internal/lab/figures"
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
	classes := []Class{Small, Warm, ColdFirst, Attachments}
	if r.Faults > 0 {
		classes = append(classes, Calm, Bystanding, Struck)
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
	b.Line("refused by relays: %s", list(r.counters("refusals")))
	b.Line("dropped by relays: %s", list(r.counters("drops")))
	b.Line("streams ended: %s", list(r.Circuits.StreamsEnded))
	if len(r.Machines) > 0 {
		busiest := slices.MaxFunc(r.Machines, func(a, b Machine) int { return cmp.Compare(a.Busy, b.Busy) })
		b.Line("busiest machine: number %d of %d, %.0f%% of %d cores (the testnet: %.0f%%); senders' lateness p99 %.1f ms", busiest.Index, len(r.Machines), 100*busiest.Busy, busiest.Cores, 100*busiest.Ours, r.SenderP99Ms)
	}
	r.verdict(&b)
	return b.String()
}

func (r *Report) epochTable(b *figures.Page) {
	if len(r.Epochs) < 2 {
		return
	}
	fmt.Fprintf(b, "\n%-12s", "by epoch (%)")
	epochs := r.Epochs[max(len(r.Epochs)-listedEpochs, 0):]
	for _, e := range epochs {
		fmt.Fprintf(b, " %5d", e.Epoch)
	}
	for _, band := range r.Relays.Bands {
		fmt.Fprintf(b, "\n%-12s", band.Name)
		for _, e := range epochs {
			if i := slices.IndexFunc(e.Bands, func(other figures.Band) bool { return other.Name == band.Name }); i >= 0 {
				fmt.Fprintf(b, " %5.1f", 100*e.Bands[i].Overall)
			} else {
				fmt.Fprintf(b, " %5s", "-")
			}
		}
	}
	b.Line("")
}

func (r *Report) verdict(b *figures.Page) {
	m := r.Messages
	b.Line("\nmessages: %d sent, %d acknowledged, %d refused, %d unknown; %d stored; %d replies received", m.Sent, m.Saved, m.Refused, m.Unknown, m.Stored, m.Replies)
	if r.Abandoned+m.WithDisk > 0 {
		b.Line("lost disks left %d small messages unanswered, and inboxes without %d acknowledged ones", r.Abandoned, m.WithDisk)
	}
	b.Line("directory: %d epochs seen, %d checked for growth", r.Directory.Epochs, r.Directory.Compared)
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
