package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"lanternpost/internal/lab/figures"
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
	return b.String()
}
