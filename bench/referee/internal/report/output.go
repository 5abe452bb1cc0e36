package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"lanternpost/lab/figures"
)

// Save writes report.txt, report.json and waits.csv, which has a row for each
// row of sends.csv, into dir.
func (r *Report) Save(dir string, waits []time.Duration) error {
	encoded, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	table := []byte("wait_ms\n")
	for _, wait := range waits {
		if wait == figures.Never {
			table = append(table, "never\n"...)
		} else {
			table = fmt.Appendf(table, "%.1f\n", figures.Millis(wait))
		}
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, "report.txt"), []byte(r.Text()), 0o644),
		os.WriteFile(filepath.Join(dir, "report.json"), append(encoded, '\n'), 0o644),
		os.WriteFile(filepath.Join(dir, "waits.csv"), table, 0o644),
	)
}

// Summary gives the headline figures in one line.
func (r *Report) Summary() string {
	var use []string
	for _, band := range r.Relays.Bands {
		use = append(use, fmt.Sprintf("%s:%.0f", band.Name, 100*band.Overall))
	}
	return fmt.Sprintf("p50=%v p99=%v p99.9=%v never=%d cold_p50=%v cold_p99=%v attach_p50=%v attach_p99=%v attach_never=%d "+
		"goodput=%.1f offered=%.1f breaks=%d failed_opens=%d wire=%.2f use=%s cpu_per_gb=%.1f distance=%.0f/%.0f valid=%t",
		r.Small.P50, r.Small.P99, r.Small.P999, r.Small.Never, r.ColdFirst.P50, r.ColdFirst.P99, r.Attachments.P50, r.Attachments.P99, r.Attachments.Never,
		r.Goodput.Total, r.OfferedMbit, r.Integrity.Closed+r.Integrity.GivenUp, r.Integrity.FailedOpens, r.WirePerPayload, strings.Join(use, ","),
		r.Relays.CPUSecondsPerGB, r.Floor.RandomPath.P50, r.Floor.RandomPath.P99, r.Rig.Valid)
}

// Text renders the report for a person.
func (r *Report) Text() string {
	var b figures.Page
	line := b.Line

	line("%s: %.1f Mbit/s offered, load %.2f, TCP %s", r.Scenario, r.OfferedMbit, r.Load, r.TCP)
	line("adapter: %s", strings.Join(r.Adapter, " "))
	for fact := range strings.Lines(r.Inspection) {
		line("  %s", strings.TrimSpace(fact))
	}

	b.WaitsHeading()
	b.Waits("small", r.Small)
	b.Waits("cold first", r.ColdFirst)
	b.Waits("attachments", r.Attachments)
	b.Floor(r.Floor)
	b.Goodput(r.Goodput)

	i := r.Integrity
	line("breaks: %d closed, %d given up; %d failed opens", i.Closed, i.GivenUp, i.FailedOpens)
	line("%d duplicates, %d corrupt, %d out of order, %d connections not from an exit", i.Duplicates, i.Corrupt, i.OutOfOrder, i.NotFromExit)
	if len(i.Crashed) > 0 {
		line("CRASHED: %s", strings.Join(i.Crashed, ", "))
	}

	b.Relays(r.Relays, r.WirePerPayload)

	g := r.Rig
	line("\nlateness p99 (ms): pickup %.2f, delivery %.2f, senders %.2f; %d unplanned drops", g.PickupP99Ms, g.DeliveryP99Ms, g.SenderP99Ms, g.UnplannedDrops)
	line("%d CPUs, %.0f%% busy; busiest thread %.0f%% (%s); worst queueing %.1f%%", g.CPUs, 100*g.MachineBusy, 100*g.ThreadBusy, g.BusiestHost, 100*g.ThreadQueueing)
	if g.Valid {
		line("run is VALID")
	} else {
		line("run is INVALID: %s", strings.Join(g.Problems, "; "))
	}
	line("summary: %s", r.Summary())
	return b.String()
}
