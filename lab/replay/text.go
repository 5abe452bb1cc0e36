package replay

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lanternpost/lab/figures"
)

// Summary is the run in one line.
func (r *Result) Summary() string {
	return fmt.Sprintf("p50=%v p99=%v p99.9=%v over1s=%.2f%% never=%d cold_p50=%v cold_p99=%v attach_p50=%v attach_p99=%v attach_never=%d "+
		"goodput=%.1f offered=%.1f broken=%d given_up=%d failed_opens=%d resent=%.2f%% wire=%.2f packets=%.1f distance_p99=%v least_band=%.2f",
		r.Small.P50, r.Small.P99, r.Small.P999, 100*r.Small.OverOneSecond, r.Small.Never, r.ColdFirst.P50, r.ColdFirst.P99,
		r.Attachments.P50, r.Attachments.P99, r.Attachments.Never, r.Goodput.Total, r.Sending().OfferedMbit,
		r.Broken, r.GivenUp, r.FailedOpens, 100*r.ResentShare, r.WirePerPayload, r.PacketsPerMessage, r.Distance.P99, r.LeastBand())
}

// String is the run's report.
func (r *Result) String() string {
	var p figures.Page
	sending := r.Sending()
	p.WaitsHeading()
	p.Waits("small", r.Small)
	p.Waits("cold, first", r.ColdFirst)
	p.Waits("attachments", r.Attachments)
	p.Waits("distance", r.Distance)
	p.Waits("files alone", r.Least.Lines)
	p.Waits("with slow start", r.Least.SlowStart)
	p.Floor(figures.FloorOf(r.Scenario))
	p.Goodput(r.Goodput)
	p.Line("while sending (Mbit/s): offered %.1f, carried %.1f; competing TCP %.1f up, %.1f down",
		sending.OfferedMbit, sending.CarriedMbit, sending.TCPUpMbit, sending.TCPDownMbit)
	p.Line("circuits: %d broken, %d given up by their sender, %d failed to open; %d builds refused for load; %d messages damaged",
		r.Broken, r.GivenUp, r.FailedOpens, r.Relays.Refusals, r.Damaged)
	reasons := map[string]int{}
	for _, f := range r.Failures {
		text, _, _ := strings.Cut(f.Err.Error(), "; retry")
		reasons[map[bool]string{true: "broken: ", false: "not opened: "}[f.Established]+text]++
	}
	for _, text := range slices.Sorted(maps.Keys(reasons)) {
		p.Line("%8d %s", reasons[text], text)
	}
	p.Line("relays: %d datagrams, %.1f a message, %.2f%% resent; %d cells resent end to end, %d dropped; %d socket drops",
		r.Relays.Datagrams, r.PacketsPerMessage, 100*r.ResentShare, r.Relays.CellsResent, r.Relays.CellDrops, r.Relays.SocketDrops)
	p.Line("wire bytes per payload byte: %.2f", r.WirePerPayload)

	var bands []string
	for _, b := range r.Bands() {
		bands = append(bands, fmt.Sprintf("%s %.0f/%.0f/%.2f", b.Name, 100*b.Overall, 100*b.Max, 100*b.BufferDrops))
	}
	p.Line("link use by Mbit/s, overall/busiest/dropped (%%): %s", strings.Join(bands, ", "))
	return p.String()
}

// Timeline has a row for each step of the run, with columns for the links that are named.
func (r *Result) Timeline(step time.Duration, links ...string) string {
	var p figures.Page
	heading := fmt.Sprintf("%6s %6s %6s %6s %7s %8s %8s %7s %7s %6s %6s", "second", "small", "p50", "p99", "over 1s", "offered", "carried", "tcp", "resent", "drops", "failed")
	for _, name := range links {
		heading += fmt.Sprintf(" %30s", name+" up/down/drops")
	}
	p.Line("%s", heading)
	for at := time.Duration(0); at < r.Period; at += step {
		f, drops := r.Between(at, at+step), int64(0)
		for _, l := range f.Links {
			drops += l.drops()
		}
		row := fmt.Sprintf("%6.0f %6d %6v %6v %6.1f%% %8.2f %8.2f %7.2f %6.1f%% %6d %6d", at.Seconds(), f.Small.Count, f.Small.P50, f.Small.P99,
			100*f.Small.OverOneSecond, f.OfferedMbit, f.CarriedMbit, f.TCPUpMbit+f.TCPDownMbit, 100*f.ResentShare, drops, f.Broken+f.FailedOpens)
		for _, name := range links {
			l := f.Link(name)
			row += fmt.Sprintf(" %14.2f %8.2f %6d", l.UpMbit, l.DownMbit, l.drops())
		}
		p.Line("%s", row)
	}
	return p.String()
}

// drops counts the packets that found a buffer full.
func (c Counts) drops() int64 { return c.Up.BufferDrops + c.Down.BufferDrops + c.SocketDrops }

// Hosts has a row for each host and trunk, up to the last send.
func (r *Result) Hosts() string {
	var p figures.Page
	p.Line("%-14s %8s %8s %8s %9s %9s %9s %7s %9s %8s %8s", "host", "Mbit/s", "up", "down", "up drops", "down", "socket", "resent", "cell drop", "refused", "cell KiB")
	for _, l := range r.Sending().Links {
		p.Line("%-14s %8.1f %8.2f %8.2f %9d %9d %9d %6.1f%% %9d %8d %8d", l.Name, l.Mbit, l.UpMbit, l.DownMbit, l.Up.BufferDrops, l.Down.BufferDrops,
			l.SocketDrops, 100*figures.Ratio(float64(l.Resent), float64(l.Datagrams)), l.CellDrops, l.Refusals, l.CellBytes>>10)
	}
	return p.String()
}
