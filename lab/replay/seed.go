package replay

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lanternpost/internal/circuit/onion"
	"lanternpost/lab/scenario"
)

// seedDrain lets a plain connection whose exit has gone silent come to the end of its lease. If it was
// idle, the wait for an answer begins only when it renews.
const seedDrain = onion.Renewal + onion.Lease + time.Minute

// Seed returns the network, load and faults that a seed stands for, for PlayMessages.
// Every fifth is a crowd that runs short of CPU. Half of all have sparse links.
func Seed(seed uint64) Config {
	d, kind := draw{Rand: rand.New(rand.NewPCG(seed, 0)), faultsEnd: time.Minute}, draw.storm
	if seed%5 == 0 {
		kind = draw.crowd
	}
	config := kind(d, seed)
	if d.IntN(2) == 0 {
		config.Lanes = int(d.between(2, 200))
	}
	return config
}

// storm returns a few users, and faults of every kind. Most storms last a minute. One in
// eight lasts twelve, which outlasts paths and leases.
func (d draw) storm(seed uint64) Config {
	if d.IntN(8) == 0 {
		d.faultsEnd = 12 * time.Minute
	}
	d.scenario = d.network(seed)
	config := Config{
		Scenario: d.scenario, Seed: seed, Epoch: d.span(20*time.Second, time.Minute).Truncate(time.Second),
		CalmFrom: d.faultsEnd + recovery, Drain: seedDrain, Echoes: 3,
		Changes: []string{fmt.Sprintf("%s,%s,%s trunk=trunk", d.relay(), d.relay(), d.relay())},
	}
	for range d.IntN(3) {
		config.Changes = append(config.Changes, d.condition())
	}
	// Each host is the target of one series of faults, so that each fault is undone cleanly.
	var used []string
	unused := func(target string) bool {
		names := strings.Split(target, ",")
		if slices.ContainsFunc(names, func(name string) bool { return slices.Contains(used, name) }) {
			return false
		}
		used = append(used, names...)
		return true
	}
	for range 3 + d.IntN(10) {
		if target := d.target(); unused(target) {
			config.Changes = append(config.Changes, d.faults(target)...)
		}
	}
	if lost := d.relay(); d.IntN(2) == 0 && unused(lost) {
		config.Changes = append(config.Changes, fmt.Sprintf("%v %s %s", d.before(d.faultsEnd), lost, d.pick("kill", "pause", "cut")))
	}
	return config
}

type draw struct {
	*rand.Rand
	faultsEnd time.Duration
	scenario  *scenario.Scenario
}

// between is log-uniform.
func (d draw) between(least, most float64) float64 { return least * math.Pow(most/least, d.Float64()) }

func (d draw) span(least, most time.Duration) time.Duration {
	return time.Duration(d.between(float64(least), float64(most))).Truncate(time.Millisecond)
}

func (d draw) before(end time.Duration) time.Duration {
	return time.Duration(d.Int64N(int64(end))).Truncate(time.Millisecond)
}

func (d draw) pick(choices ...string) string { return choices[d.IntN(len(choices))] }

func (d draw) network(seed uint64) *scenario.Scenario {
	end := d.faultsEnd + recovery + 10*time.Second
	bulkGap := d.span(d.faultsEnd/12, d.faultsEnd*2/3)
	s := Small{
		Entries: 3 + d.IntN(2), Exits: 3 + d.IntN(2), Middles: 4 + d.IntN(5), Clients: 2, Authorities: 2,
		OneWay: d.span(2*time.Millisecond, 80*time.Millisecond), Seed: seed,
	}.With(
		Flow{Users: 3, Bytes: 200, ReplyBytes: 100, Gap: d.span(500*time.Millisecond, 5*time.Second), To: end},
		Flow{Users: 2, Bytes: 3000, Gap: d.span(d.faultsEnd/60, d.faultsEnd/3), To: end},
		Flow{Users: 2, Bytes: 500, ReplyBytes: 2000, Gap: 5 * time.Second, From: d.before(d.faultsEnd), To: end, Cold: true},
		Flow{Users: 2, Bytes: int(d.between(10e3, 600e3)), Gap: bulkGap, To: d.faultsEnd},
		Flow{Bytes: 100, ReplyBytes: int(d.between(10e3, 300e3)), Gap: bulkGap, To: d.faultsEnd},
	)
	for _, i := range s.OfKind(scenario.Relay) {
		s.Hosts[i].Mbit = math.Round(d.between(2, 50))
	}
	s.Hosts[0].Exit = true // one relay is willing to take either side
	return s
}

func (d draw) relay() string {
	return d.scenario.Hosts[d.IntN(len(d.scenario.OfKind(scenario.Relay)))].Name
}

func (d draw) target() string {
	switch d.IntN(6) {
	case 0, 1:
		return d.pick("trunk", "trunk", "client0", "client1", "destination0", "authority0")
	case 2:
		return d.pick("middle0,middle1,middle2,middle3", "entry0,entry1", "exit0,exit1", "exit0,exit1,exit2")
	}
	return d.relay()
}

// condition lasts for the whole run.
func (d draw) condition() string {
	return d.pick(d.relay(), "client0", "*") + " " + d.pick("loss=0.5", "jitter=10ms", "reorder=2", "mtu=1280", "memory=32MiB", "buffer=1s", "cpu=50us")
}

// faults returns up to four for one target, one after another.
func (d draw) faults(target string) (changes []string) {
	for at := d.before(d.faultsEnd * 5 / 6); len(changes) < 4; {
		end := at + d.span(100*time.Millisecond, min(d.faultsEnd*3/4, 3*time.Minute))
		changes = append(changes, fmt.Sprintf("%v-%v %s", at, min(end, d.faultsEnd), d.fault(target)))
		at = end + d.span(50*time.Millisecond, d.faultsEnd/2)
		if at >= d.faultsEnd || d.IntN(3) == 0 {
			break
		}
	}
	return changes
}

func (d draw) fault(target string) string {
	if target != "trunk" && d.IntN(2) == 0 {
		step, orderly := d.pick("", "-")+d.span(time.Second, 48*time.Hour).String(), "drain"
		if strings.HasPrefix(target, "client") {
			orderly = "rebind"
		}
		return target + " " + d.pick("kill", "kill", "kill", "pause", "pause", orderly, "clock="+step, "cpu=2ms sockbuf=100")
	}
	narrow := fmt.Sprintf("mbit=%.1f", d.between(0.3, 3))
	return target + d.pick("", "", "/up", "/down") + " " + d.pick(
		"cut", "cut", narrow, narrow+" policer=16KiB", narrow+" buffer=3s", narrow+" tcp=2",
		"loss=10", "loss=10 burst=200ms", "jitter=200ms reorder=20")
}
