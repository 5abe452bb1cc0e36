// Package check holds a record to the promises in docs/promises.md. It is
// written from the documents, and shares no code with what it checks.
package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"lanternpost/lab/journal"
)

// Rule names a promise.
type Rule string

const (
	Lost         Rule = "lost"
	Duplicate    Rule = "duplicate"
	Disorder     Rule = "disorder"
	Skipped      Rule = "skipped"
	Invented     Rule = "invented"
	FalseReceipt Rule = "false receipt"
	FalseRefusal Rule = "false refusal"
	SilentLoss   Rule = "silent loss"
	FalseAlarm   Rule = "false alarm"
	Hold         Rule = "hold"
	Failed       Rule = "failed"
	Reply        Rule = "reply"
	FalseTaken   Rule = "false taken"
	Bytes        Rule = "bytes"
	SilentEnd    Rule = "silent end"
	Dropped      Rule = "dropped"
	Stuck        Rule = "stuck"
	Fork         Rule = "fork"
	Signature    Rule = "signature"
	Epoch        Rule = "epoch"
	Growth       Rule = "growth"
	Side         Rule = "side"
	Leak         Rule = "leak"
	Crash        Rule = "crash"
	SlowFailover Rule = "slow failover"
	SlowMove     Rule = "slow move"
	Stale        Rule = "stale"
	Unerased     Rule = "unerased"
	Incomplete   Rule = "incomplete"
)

// Verdict is what a record shows.
type Verdict struct {
	Counts     map[string]int
	Violations map[Rule][]string
}

// Record checks the events of a run that has been left to drain. Machines' clocks differ a
// little, so a message may be read, or a connection accepted, before the record has it sent.
func Record(events []journal.Event) Verdict {
	v := Verdict{Counts: map[string]int{}, Violations: map[Rule][]string{}}
	present := map[string]journal.Event{}
	var lastSend time.Time
	for _, e := range events {
		switch e.Kind {
		case journal.Sent:
			lastSend = e.Time
		case journal.Saved:
			v.Counts["seconds from the last send to the last receipt"] = int(e.Time.Sub(lastSend).Seconds())
		case journal.Joined:
			present[e.Host] = e
		case journal.Left:
			delete(present, e.Host)
		case journal.Rebooted:
			v.Counts["faults"]++
			v.Counts["faults: power cut"]++
		case journal.Struck, journal.Burdened:
			v.Counts["faults"]++
			v.Counts["faults: "+e.Text]++
		case journal.Crashed:
			v.broke(Crash, e, "%s", e.Text)
		case journal.Logged:
			v.broke(Leak, e, "%s", e.Text)
		}
	}
	for _, e := range present {
		v.broke(Incomplete, e, "its machine's record is missing, or stops early")
	}
	events = v.apps(events)
	v.messages(events)
	v.ids(events)
	v.holds(events)
	v.replicas(events)
	v.connections(events)
	v.directory(events)
	return v
}

// Print writes the counts, and the first violations of each rule.
func (v Verdict) Print(w io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(v.Counts)) {
		fmt.Fprintf(w, "%9d  %s\n", v.Counts[name], name)
	}
	for _, rule := range slices.Sorted(maps.Keys(v.Violations)) {
		found := v.Violations[rule]
		fmt.Fprintf(w, "BROKEN: %s (%d)\n    %s\n", rule, len(found), strings.Join(found[:min(len(found), 5)], "\n    "))
	}
}

func (v Verdict) broke(rule Rule, e journal.Event, format string, args ...any) {
	where := fmt.Sprintf("%s %s %s: ", e.Time.Format("15:04:05.000"), e.Host, e.Stream)
	v.Violations[rule] = append(v.Violations[rule], where+fmt.Sprintf(format, args...))
}
