package replay

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/testkit/exact"
	"lanternpost/lab/figures"
)

// This file is the table of cases by which a rule of congestion control is judged. The tests play a few of them.
var everyBottleneck = flag.Bool("every-bottleneck", false, "play the whole table: 63 overloaded bottlenecks, and 100 lines shared with TCP")

// casesOf returns the usual cases, or with -every-bottleneck each place, line and load together.
func casesOf[Load any](places, lines map[string]string, loads map[string]Load, usual ...string) (cases []string) {
	if !*everyBottleneck {
		return usual
	}
	for place := range places {
		for line := range lines {
			for load := range loads {
				cases = append(cases, place+"-"+line+"-"+load)
			}
		}
	}
	slices.Sort(cases)
	return cases
}

// A bottleneck carries narrowMbit from narrowFrom until narrowTo, and no program is told.
const (
	narrowMbit           = 4
	narrowFrom, narrowTo = 5 * time.Second, 85 * time.Second
	lightUsers           = 5
)

// places are formats for the period and the line's settings.
var places = map[string]string{
	"exit":    "%s exit0 mbit=4 %s",
	"uplink":  "%s exit0/up mbit=4 %s",
	"entry":   "%s entry0 mbit=4 %s",
	"client":  "%s client0 mbit=4 %s",
	"middles": "%s middle* mbit=0.5 %s",
	"trunk":   "middle* trunk=shared;%s shared mbit=4 %s",
	"carrier": "client* trunk=shared;%s shared mbit=4 %s",
}

var lines = map[string]string{"queue": "", "deep": "buffer=3s", "policer": "policer=32KiB"}

// loads offer about what the bottleneck carries, times a factor.
var loads = map[string]func(times float64) Flow{
	"uploads":   func(times float64) Flow { return Uploads(40, 0.85*narrowMbit*times, narrowTo) },
	"downloads": func(times float64) Flow { return Downloads(40, 0.85*narrowMbit*times, narrowTo) },
	"chat": func(times float64) Flow {
		const users, size = 150, 500
		gap := users * size * 8 / (0.6 * narrowMbit * times) * float64(time.Microsecond)
		return Flow{Users: users, Bytes: size, ReplyBytes: 16, Gap: time.Duration(gap), To: narrowTo}
	},
}

func playBottleneck(t *testing.T, place, line string, load Flow) *Result {
	network := Small{Middles: 8, Mbit: 40, OneWay: 20 * time.Millisecond, Seed: exact.Seed(t)}
	if place == "carrier" {
		network.Clients = 20
	}
	return Play(t, Config{
		Scenario: network.With(Chat(lightUsers, narrowTo+90*time.Second), load), Patience: time.Hour, Seed: network.Seed,
		Changes: strings.Split(fmt.Sprintf(places[place], fmt.Sprint(narrowFrom, "-", narrowTo), lines[line]), ";"),
	})
}

// forever is the wait of a message that was never answered.
const forever = 24 * time.Hour

func waitOf(r *Result, send int) time.Duration {
	if r.Waits[send] == figures.Never {
		return forever
	}
	return r.Waits[send]
}

// lightWaits returns the sorted waits of the light users' messages in a period.
func lightWaits(r *Result, from, to time.Duration) (waits []time.Duration) {
	for i, send := range r.Scenario.Sends {
		if send.Stream < lightUsers && send.At >= from && send.At < to {
			waits = append(waits, waitOf(r, i))
		}
	}
	slices.Sort(waits)
	return waits
}

// backlogEnd returns when the last of the load's messages was answered.
func backlogEnd(r *Result) (end time.Duration) {
	for i, send := range r.Scenario.Sends {
		if send.Stream >= lightUsers {
			end = max(end, send.At+waitOf(r, i))
		}
	}
	return end
}

func TestThreeTimesABottlenecksLoadCausesNoCollapse(t *testing.T) {
	t.Parallel()
	for _, name := range casesOf(places, lines, loads,
		"entry-deep-uploads", "carrier-deep-downloads", "trunk-policer-downloads", "client-policer-chat", "trunk-queue-chat") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			parts := strings.Split(name, "-")
			const settled = narrowFrom + 5*time.Second
			full := playBottleneck(t, parts[0], parts[1], loads[parts[2]](1)).Between(settled, narrowTo)
			r := playBottleneck(t, parts[0], parts[1], loads[parts[2]](3))
			over, during := r.Between(settled, narrowTo), lightWaits(r, settled, narrowTo)
			after := lightWaits(r, max(narrowTo, backlogEnd(r))+5*time.Second, time.Hour)
			t.Logf("%s: carried %.2f Mbit/s, and %.2f at full load; resent %.1f%%; light users' median %v",
				name, over.CarriedMbit, full.CarriedMbit, 100*over.ResentShare, during[len(during)/2].Round(time.Millisecond))
			within(t, "goodput over that at full load", over.CarriedMbit/full.CarriedMbit, 0.85, 2)
			within(t, "goodput over the line's rate", over.CarriedMbit/narrowMbit, 0.4, 1)
			within(t, "the light users' longest wait in s", slices.Max(lightWaits(r, 0, forever)).Seconds(), 0, (narrowTo - narrowFrom).Seconds())
			within(t, "the backlog's end in s", backlogEnd(r).Seconds(), 0, (narrowTo + 80*time.Second).Seconds())
			within(t, "the share of resends", over.ResentShare, 0, 0.1)
			within(t, "the longest wait in ms once the backlog has gone", float64(slices.Max(append(after, 0)).Milliseconds()), 0, 400)
			if t.Failed() || r.Broken+r.FailedOpens+r.GivenUp+r.Damaged > 0 {
				t.Error(r, r.Timeline(10*time.Second))
			}
		})
	}
}

// These lines carry 6 Mbit/s, and have long TCP flows. A format takes their number, and the line's settings.
var (
	sharedPlaces = map[string]string{
		"upload":   "client0/up mbit=6 tcp=%d %s",
		"download": "client0/down mbit=6 tcp=%d %s",
		"entry":    "entry0/up mbit=6 tcp=%d %s",
		"exit":     "exit0/down mbit=6 tcp=%d %s",
		"trunk":    "middle* trunk=line;line/up mbit=6 tcp=%d %s",
	}
	sharedLines = map[string]string{"20ms": "buffer=20ms", "100ms": "", "300ms": "buffer=300ms", "1s": "buffer=1s", "policer": "policer=64KiB"}
	mixes       = map[string]struct{ circuits, flows int }{"1:1": {1, 1}, "1:2": {1, 2}, "1:4": {1, 4}, "4:4": {4, 4}}
)

func TestNeitherSideStarvesBesideTCP(t *testing.T) {
	t.Parallel()
	for _, name := range casesOf(sharedPlaces, sharedLines, mixes,
		"upload-100ms-1:1", "upload-100ms-1:4", "upload-1s-1:1", "upload-20ms-1:2", "upload-policer-1:2", "trunk-100ms-4:4") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			parts := strings.Split(name, "-")
			mix := mixes[parts[2]]
			load := Flow{Users: mix.circuits, Bytes: 60 << 20}
			if parts[0] == "download" {
				load.Bytes, load.ReplyBytes = 100, load.Bytes
			}
			f := playLine(t, fmt.Sprintf(sharedPlaces[parts[0]], mix.flows, sharedLines[parts[1]]), 100*time.Second, load)
			tcp := f.TCPUpMbit + f.TCPDownMbit
			fair := (f.CarriedMbit + tcp) / float64(mix.circuits+mix.flows)
			ours, theirs := f.CarriedMbit/float64(mix.circuits)/fair, tcp/float64(mix.flows)/fair
			t.Logf("%s: a circuit had %.2f of a fair share, and a TCP flow %.2f; the line's use %.3f", name, ours, theirs, (f.CarriedMbit+tcp)/6)
			within(t, "a circuit's part of a fair share", ours, 1.0/3, 5)
			within(t, "a TCP flow's", theirs, 1.0/3, 5)
			within(t, "the line's use", (f.CarriedMbit+tcp)/6, 0.8, 1)
		})
	}
}
