package replay

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/testkit"
	"lanternpost/lab/scenario"
	"lanternpost/lab/scenario/generate"
)

// A message's round trip is 240 ms here, and a third of the users lose their entry or their exit.
func TestDeadEntryOrExitCostsASenderTwoSeconds(t *testing.T) {
	t.Parallel()
	for _, relay := range []string{"entry0", "exit0"} {
		for _, fault := range []string{"kill", "pause", "cut"} {
			t.Run(relay+" "+fault, func(t *testing.T) {
				t.Parallel()
				users := Flow{Users: 30, Bytes: 300, Gap: time.Second, To: 10 * time.Second}
				r := PlayMessages(t, Config{
					Scenario: Small{Entries: 3, Exits: 3, Middles: 8, OneWay: 30 * time.Millisecond}.With(users),
					Changes:  []string{"5s " + relay + " " + fault},
				})
				slowest := slices.Max(r.Waits)
				t.Logf("the slowest message took %v, and the median %v", slowest, r.Small.P50)
				if slowest > 2*time.Second || len(r.Violations) > 0 {
					t.Errorf("violations: %v", r.Violations)
				}
			})
		}
	}
}

// The circuits need new legs at a spare entry, which their chat soon overloads.
func TestOverloadedRelaysStillRepairOpenCircuits(t *testing.T) {
	t.Parallel()
	const death, newcomers, end = 6 * time.Second, 14 * time.Second, 20 * time.Second
	r := Play(t, Config{
		Scenario: Small{Entries: 2, Mbit: 1}.With(Flow{Users: 60, Bytes: 1000, Gap: time.Second / 8, To: end}, Flow{Users: 5, Bytes: 100, From: newcomers, Cold: true}),
		Changes:  []string{fmt.Sprint(death, " entry0 kill")}, Patience: time.Hour, Drain: time.Second,
	})
	if r.Between(0, newcomers).Relays.Refusals > 0 || r.Relays.Refusals == 0 || r.Broken > 0 {
		t.Error(r)
	}
}

// Their peers forget the links meanwhile, and the middles read the last answers 20 s late.
func TestMiddlesCarryAgainSoonAfterAPause(t *testing.T) {
	t.Parallel()
	const resumed, end = 22 * time.Second, 32 * time.Second
	s := Small{OneWay: 30 * time.Millisecond}.With(Chat(40, end), Flow{Users: 10, Bytes: 300, From: resumed + 2*time.Second, To: end, Gap: time.Second / 4, Cold: true})
	r := Play(t, Config{Scenario: s, Changes: []string{fmt.Sprint("2s-", resumed, " middle* pause")}, Patience: time.Hour})
	if after := r.Between(resumed+6*time.Second, end); after.Small.Max > 1000 || r.Broken > 0 {
		t.Error(r, r.Timeline(2*time.Second))
	}
}

var peakSeed = flag.Uint64("failover-seed", 0, "the seed on which TestFailoverAtPeak measures")

// circuitLog keeps what a run's log says about circuits.
type circuitLog struct {
	slog.Handler
	mu     sync.Mutex
	before time.Time
	paths  map[string][]string // by user: the entry and the exit last dialled before that time
	events map[string]int
}

func newCircuitLog(before time.Duration) *circuitLog {
	return &circuitLog{Handler: slog.DiscardHandler, before: MessagesStart.Add(before), paths: map[string][]string{}, events: map[string]int{}}
}

func (l *circuitLog) Enabled(context.Context, slog.Level) bool { return true }
func (l *circuitLog) WithAttrs([]slog.Attr) slog.Handler       { return l }

func (l *circuitLog) Handle(_ context.Context, r slog.Record) error {
	values := map[string]string{}
	r.Attrs(func(a slog.Attr) bool {
		values[a.Key] = a.Value.String()
		return true
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case r.Message == "dials" && r.Time.Before(l.before):
		hops := strings.Split(values["path"], " > ")
		l.paths[values["user"]] = []string{hops[0], hops[2]}
	case strings.HasPrefix(r.Message, "a circuit has") && r.Time.Before(MessagesStart.Add(45*time.Second)): // not by the run's end
		l.events[strings.TrimSpace(r.Message+" "+values["built"]+" "+values["error"])]++
	}
	return nil
}

const openCircuitFailed = "a circuit has failed true"

// saw reports whether any event begins with prefix.
func (l *circuitLog) saw(prefix string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(l.events)), func(event string) bool { return strings.HasPrefix(event, prefix) })
}

// largestUnder returns the largest of some relays that has at most a share of their capacity.
func largestUnder(s *scenario.Scenario, share float64, among func(scenario.Host) bool) string {
	hosts, total := slices.DeleteFunc(slices.Clone(s.Hosts), func(h scenario.Host) bool { return !among(h) }), 0.0
	for _, h := range hosts {
		total += h.Mbit
	}
	hosts = slices.DeleteFunc(hosts, func(h scenario.Host) bool { return h.Mbit > share*total })
	return slices.MaxFunc(hosts, func(a, b scenario.Host) int { return cmp.Compare(a.Mbit, b.Mbit) }).Name
}

// addRecipients adds users who are idle until their replies are posted, in the second from a time.
func addRecipients(s *scenario.Scenario, users int, from time.Duration) {
	clients, inboxes := s.OfKind(scenario.Client), s.OfKind(scenario.Destination)
	for i := range users {
		after := from + time.Duration(i)*time.Second/time.Duration(users)
		s.Sends = slices.Insert(s.Sends, 0, scenario.Send{Stream: len(s.Streams), Bytes: 100, ReplyBytes: 300, ReplyAfter: after})
		s.Streams = append(s.Streams, scenario.Stream{Name: fmt.Sprint("idle", i), Client: clients[i%len(clients)], Destination: inboxes[i%len(inboxes)]})
	}
}

func quantiles(waits []time.Duration) string {
	if len(waits) == 0 {
		return "none"
	}
	slices.Sort(waits)
	at := func(q float64) float64 { return min(waits[int(q*float64(len(waits)-1)+0.5)], 99*time.Second).Seconds() }
	return fmt.Sprintf("n=%d p50=%.2f p99=%.2f max=%.2f", len(waits), at(0.5), at(0.99), at(1))
}

// Senders count from half a second before the fault until five seconds after it.
func TestFailoverAtPeak(t *testing.T) {
	if *peakSeed == 0 {
		t.Skip("a measurement: set -failover-seed")
	}
	const faultAt, slowestFailover = 6 * time.Second, 5 * time.Second
	for name, victims := range map[string]func(*scenario.Scenario) []string{
		"exit": func(s *scenario.Scenario) []string {
			return []string{largestUnder(s, 0.2, func(h scenario.Host) bool { return h.Exit })}
		},
		"entry": func(s *scenario.Scenario) []string {
			return []string{largestUnder(s, 0.2, func(h scenario.Host) bool { return h.Entry && !h.Exit })}
		},
		"tenth": func(s *scenario.Scenario) (names []string) {
			for i, host := range s.OfKind(scenario.Relay) {
				if uint64(i)%10 == *peakSeed%10 {
					names = append(names, s.Hosts[host].Name)
				}
			}
			return names
		},
	} {
		for _, fault := range []string{"kill", "pause", "cut"} {
			t.Run(name+"/"+fault, func(t *testing.T) {
				params := generate.Presets["peak"]
				params.Seed, params.Duration = *peakSeed, faultAt+6*time.Second
				s := testkit.Must(generate.Scenario(params))
				addRecipients(s, 400, faultAt)
				for i := range s.Streams { // so that the log tells a user's streams apart
					s.Streams[i].User = s.Streams[i].Name
				}
				struck, log := victims(s), newCircuitLog(faultAt)
				r := PlayMessages(t, Config{Scenario: s, Seed: *peakSeed, Log: log, Changes: []string{fmt.Sprint(faultAt, " ", strings.Join(struck, ","), " ", fault)}})
				var all, senders, recipients []time.Duration
				for i, send := range s.Sends {
					hit := slices.ContainsFunc(log.paths[s.Streams[send.Stream].User], func(relay string) bool { return slices.Contains(struck, relay) })
					switch {
					case send.ReplyAfter > 0 && hit:
						recipients = append(recipients, r.Waits[i])
					case send.Small() && send.At > faultAt-time.Second/2 && send.At < faultAt+5*time.Second:
						all = append(all, r.Waits[i])
						if hit {
							senders = append(senders, r.Waits[i])
						}
					}
				}
				t.Logf("%s: senders %s; idle recipients %s; all %s; %v", t.Name(), quantiles(senders), quantiles(recipients), quantiles(all), log.events)
				if len(senders) == 0 || slices.Max(senders) > slowestFailover || len(r.Violations) > 0 {
					t.Errorf("%d senders were hit; violations: %v", len(senders), r.Violations)
				}
			})
		}
	}
}

// Nothing dies in these, so no open circuit may end and no message be lost. It logs the waits, and the circuits that move.
func TestCongestionAtFullLoad(t *testing.T) {
	if *peakSeed == 0 {
		t.Skip("a measurement: set -failover-seed")
	}
	for name, test := range map[string]struct {
		preset  string
		load    float64
		changes []string
	}{
		"narrow":      {"narrow", 0.5, nil},
		"attachments": {"peak", 2, nil},
		"chat":        {"chat", 0.9, nil},
		"third":       {"peak", 0.5, []string{"relay[0-3] buffer=2s", "8s-16s relay0 mbit=33", "8s-16s relay1 mbit=16", "8s-16s relay[2-3] mbit=9"}},
		"tenth":       {"peak", 0.5, []string{"8s-16s relay[0-5] mbit=10 buffer=2s"}},
		"bloated":     {"peak", 0.3, []string{"relay? buffer=1500ms", "6s-16s relay? tcp=2"}},
		"policed":     {"peak", 0.5, []string{"8s-16s relay[0-5] mbit=10 policer=32KiB"}},
		"clients":     {"peak", 0.5, []string{"8s-16s client? mbit=2 buffer=3s"}},
		"cpu":         {"peak", 0.5, []string{"8s-16s relay[0-5] cpu=130us"}},
	} {
		t.Run(name, func(t *testing.T) {
			params := generate.Presets[test.preset]
			params.Seed, params.Relays, params.Load, params.Duration = *peakSeed, 30, test.load, 20*time.Second
			if params.ChatOnly { // it takes long to play
				params.Relays, params.Duration = 12, 10*time.Second
			}
			log := newCircuitLog(0)
			r := PlayMessages(t, Config{Scenario: testkit.Must(generate.Scenario(params)), Seed: *peakSeed, Log: log, Changes: test.changes})
			t.Logf("%s: small p99 %v, %d never; first p99 %v; %.0f of %.0f Mbit/s; %d refusals; %v", t.Name(),
				r.Small.P99, r.Small.Never, r.ColdFirst.P99, r.Sending().CarriedMbit, r.Sending().OfferedMbit, r.Relays.Refusals, log.events)
			if log.saw(openCircuitFailed) || len(r.Violations) > 0 {
				t.Errorf("violations: %v", r.Violations)
			}
		})
	}
}

// Lines fall at once from 40 Mbit/s to a third of what is offered to them. Circuits may move, and successors may be called off.
func TestSuddenBottlenecksEndNoOpenCircuit(t *testing.T) {
	if *peakSeed == 0 {
		t.Skip("a measurement: set -failover-seed")
	}
	narrowSuddenly(t, *peakSeed, openCircuitFailed)
}

// narrowSuddenly fails on any event of a circuit that begins as the forbidden one does.
func narrowSuddenly(t *testing.T, seed uint64, forbidden string) {
	const end = 25 * time.Second
	formats := maps.Clone(places)
	formats["exit"], formats["exits"] = "%s exit0 mbit=1.34 %s", "%s exit* mbit=1.34 %s"
	formats["entry"], formats["entries"] = "%s entry0 mbit=1.34 %s", "%s entry* mbit=1.34 %s"
	formats["host"] = "entry0,exit0,middle[0-2] trunk=shared;%s shared mbit=4 %s"
	for place, format := range formats {
		for line, setting := range lines {
			for load, flow := range map[string]Flow{
				"uploads": Uploads(40, 10, end), "downloads": Downloads(40, 10, end),
				"chat": {Users: 150, Bytes: 1500, Gap: time.Second / 4, To: end},
			} {
				t.Run(place+"-"+line+"-"+load, func(t *testing.T) {
					t.Parallel()
					network := Small{Entries: 3, Exits: 3, Middles: 8, Mbit: 40, OneWay: 30 * time.Millisecond, Seed: seed}
					if place == "carrier" {
						network.Clients = 20
					}
					log := newCircuitLog(0)
					PlayMessages(t, Config{
						Scenario: network.With(Flow{Users: 60, Bytes: 300, Gap: 3 * time.Second, To: end + 10*time.Second}, flow), Seed: seed, Log: log,
						Changes: strings.Split(fmt.Sprintf(format, fmt.Sprint(narrowFrom, "-", end), setting), ";"),
					})
					t.Log(log.events)
					if log.saw(forbidden) {
						t.Fail()
					}
				})
			}
		}
	}
}

// Every stream's first exit fails to reach the inbox, and the small one is most streams' standby.
func TestInboxRestartNeitherMovesNorMultipliesCircuits(t *testing.T) {
	t.Parallel()
	const users, end = 60, 16 * time.Second
	s := Small{Exits: 2, Mbit: 40}.With(Flow{Users: users, Bytes: 1000, Gap: time.Second / 2, To: end})
	s.Hosts[2].Mbit = 2 // the second exit
	log := newCircuitLog(0)
	r := PlayMessages(t, Config{Scenario: s, Log: log, Changes: []string{"3s-8s destination0 kill"}})
	failed, after := 0, r.Between(12*time.Second, end)
	for _, count := range log.events {
		failed += count
	}
	t.Logf("the longest wait was %v ms, after %d circuits; the small exit then sent %.2f Mbit/s", r.Small.Max, failed, after.Link("exit1").UpMbit)
	if r.Small.Max > 7000 || failed > 4*users || after.Link("exit1").UpMbit > after.Link("exit0").UpMbit/3 || len(r.Violations) > 0 {
		t.Errorf("violations: %v", r.Violations)
	}
}
