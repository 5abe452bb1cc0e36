package replay

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/lab/figures"
	"lanternpost/internal/lab/history"
	"lanternpost/internal/lab/scenario"
)

// A seed's faults and attachments end by faultsEnd. From calmFrom, no small message may wait over calmWait.
const (
	faultsEnd = 60 * time.Second
	calmFrom  = 100 * time.Second
	sendsEnd  = 110 * time.Second
	calmWait  = 5 * time.Second
	seedDrain = 90 * time.Second
)

// PlaySeed plays the network, load and faults that a seed stands for. Beside the checks
// of PlayMessages, every message must be answered, and waits must return to normal.
func PlaySeed(t *testing.T, config Config) *Result {
	r := PlayMessages(t, config)
	for i, wait := range r.Waits {
		send := r.Scenario.Sends[i]
		detail := fmt.Sprintf("%d bytes that %s sent at %.3fs", send.Bytes, r.Scenario.Streams[send.Stream].User, send.At.Seconds())
		switch {
		case wait == figures.Never:
			r.addViolation(Unanswered, detail+" had no answer")
		case send.At >= calmFrom && wait > calmWait:
			r.addViolation(Slow, fmt.Sprintf("%s waited %.1fs", detail, wait.Seconds()))
		}
	}
	return r
}

// addViolation gives the detail of only the first of a kind.
func (r *Result) addViolation(kind history.Kind, detail string) {
	if i := slices.IndexFunc(r.Violations, func(v history.Violation) bool { return v.Kind == kind }); i >= 0 {
		r.Violations[i].Count++
	} else {
		r.Violations = append(r.Violations, history.Violation{Kind: kind, Count: 1, Detail: detail})
	}
}

// Seed returns the run that a seed stands for.
func Seed(seed uint64) Config {
	d := draw{rand.New(rand.NewPCG(seed, 0))}
	network := Small{Entries: 3 + d.IntN(2), Exits: 3 + d.IntN(2), Middles: 4 + d.IntN(5), Clients: 2, Authorities: 2, OneWay: d.span(2*time.Millisecond, 60*time.Millisecond)}
	s := network.With(
		Flow{Users: 3, Bytes: 200, ReplyBytes: 100, Gap: d.span(500*time.Millisecond, 5*time.Second), To: sendsEnd},
		Flow{Users: 2, Bytes: 3000, Gap: d.span(time.Second, 20*time.Second), To: sendsEnd},
		Flow{Users: 2, Bytes: 500, ReplyBytes: 2000, Gap: 5 * time.Second, From: d.span(time.Second, faultsEnd), To: sendsEnd, Cold: true},
		Flow{Users: 2, Bytes: int(d.between(10e3, 600e3)), Gap: 20 * time.Second, To: faultsEnd},
		Flow{Bytes: 100, ReplyBytes: int(d.between(10e3, 300e3)), Gap: 20 * time.Second, To: faultsEnd},
	)
	for _, i := range s.OfKind(scenario.Relay) {
		s.Hosts[i].Mbit = math.Round(d.between(2, 50))
	}
	s.Hosts[0].Exit = true // one relay is willing to take either side
	config := Config{Scenario: s, Seed: seed, Epoch: d.span(20*time.Second, time.Minute).Truncate(time.Second), Drain: seedDrain, Echoes: 3}
	config.Changes = []string{fmt.Sprintf("%s,%s,%s trunk=trunk", d.relay(s), d.relay(s), d.relay(s))}
	for range d.IntN(3) {
		config.Changes = append(config.Changes, d.condition(s))
	}
	// No two changes of one thing overlap, so that each is undone cleanly.
	var used []string
	for range 2 + d.IntN(7) {
		if target := d.target(s); !slices.Contains(used, target) {
			used, config.Changes = append(used, target), append(config.Changes, d.faults(target)...)
		}
	}
	if spare := d.relay(s); d.IntN(3) == 0 && !slices.Contains(used, spare) {
		config.Changes = append(config.Changes, fmt.Sprintf("%v %s %s", d.span(time.Second, faultsEnd), spare, d.pick("kill", "pause", "cut")))
	}
	return config
}

type draw struct{ *rand.Rand }

// between is log-uniform.
func (d draw) between(least, most float64) float64 { return least * math.Pow(most/least, d.Float64()) }

func (d draw) span(least, most time.Duration) time.Duration {
	return time.Duration(d.between(float64(least), float64(most))).Truncate(time.Millisecond)
}

func (d draw) pick(choices ...string) string { return choices[d.IntN(len(choices))] }

func (d draw) relay(s *scenario.Scenario) string {
	return s.Hosts[d.IntN(len(s.OfKind(scenario.Relay)))].Name
}

func (d draw) target(s *scenario.Scenario) string {
	if d.IntN(3) > 0 {
		return d.relay(s)
	}
	return d.pick("trunk", "trunk", "client0", "client1", "destination0", "authority0")
}

// condition lasts for the whole run.
func (d draw) condition(s *scenario.Scenario) string {
	return d.pick(d.relay(s), "client0", "*") + " " + d.pick("loss=0.5", "jitter=10ms", "reorder=2", "mtu=1280", "memory=32MiB", "buffer=1s", "cpu=50us")
}

// faults returns up to three for one target, one after another.
func (d draw) faults(target string) (changes []string) {
	for at := time.Duration(d.Int64N(int64(faultsEnd * 2 / 3))).Truncate(time.Millisecond); len(changes) < 3; {
		end := at + d.span(50*time.Millisecond, 45*time.Second)
		changes = append(changes, fmt.Sprintf("%v-%v %s", at, min(end, faultsEnd), d.fault(target)))
		at = end + d.span(50*time.Millisecond, 30*time.Second)
		if at >= faultsEnd || d.IntN(2) == 0 {
			break
		}
	}
	return changes
}

func (d draw) fault(target string) string {
	if target != "trunk" && d.IntN(2) == 0 {
		step := d.pick("", "-") + d.span(time.Second, 48*time.Hour).String()
		return target + " " + d.pick("kill", "kill", "kill", "pause", "pause", "clock="+step, "cpu=2ms sockbuf=100")
	}
	narrow := fmt.Sprintf("mbit=%.1f", d.between(0.3, 3))
	return target + d.pick("", "", "/up", "/down") + " " + d.pick(
		"cut", "cut", narrow, narrow+" policer=16KiB", narrow+" buffer=3s", narrow+" tcp=2",
		"loss=10", "loss=10 burst=200ms", "jitter=200ms reorder=20")
}
