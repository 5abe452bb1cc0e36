//go:build linux

package lab

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost/lab/fault"
	"lanternpost/lab/journal"
	"lanternpost/lab/scenario"
)

const (
	outage     = 7 * time.Second  // longer than any source may wait
	longOutage = 30 * time.Second // longer than erasing may take
	moment     = 3 * time.Second  // enough for an election and some commits

	longDeath = "long death"
)

// trial is a fault of a replicated inbox. It is given the machines in a random order, and strikes the first few.
type trial struct {
	name    string
	victims int
	inflict func(machines []*Host) error
}

func (p *Plan) trials() []trial {
	one := func(name string, inflict func(*Host) error) trial {
		return trial{name, 1, func(m []*Host) error { return inflict(m[0]) }}
	}
	drop := func(name, in, out string) trial {
		return one(name, func(h *Host) error { return h.dropping(in, out, wait(outage)) })
	}
	all := func(name string, inflict func(*Host) error) trial {
		return trial{name, math.MaxInt, func(m []*Host) error { return together(m, inflict) }}
	}
	fromPeers, toPeers := p.peersAs("saddr"), p.peersAs("daddr")
	trials := []trial{
		one("pause", func(h *Host) error { return h.during(pause, wait(outage)) }),
		one("cut", func(h *Host) error { return h.during(cut, wait(outage)) }),
		one("stop", func(h *Host) error { return h.during(stop, wait(moment)) }),
		one(longDeath, func(h *Host) error { return h.during(kill, wait(longOutage)) }),
		drop("hears nobody", "meta protocol ip", ""),
		drop("reaches nobody", "", "meta protocol ip"),
		drop("cut from its peers", fromPeers, toPeers),
		drop("hears no peer", fromPeers, ""),
		drop("reaches no peer", "", toPeers),
		one("slow line", func(h *Host) error { return h.sendingSlowly(wait(2 * outage)) }),
		{"hears all peers but one", 1, func(m []*Host) error { return m[0].dropping(fmt.Sprint("ip saddr ", m[1].IP), "", wait(outage)) }},
		{"live backup", 0, func(m []*Host) error { return m[0].backUpLive() }},
		{"rolling restart", 0, restartInTurn},
		{"restart while a peer is dead", 2, func(m []*Host) error {
			return m[0].during(kill, wait(moment), func() error { return m[1].during(kill) }, wait(moment))
		}},
		all("all killed", func(h *Host) error { return h.during(kill, wait(time.Second)) }),
		all("all stopped and rebooted", func(h *Host) error { return h.during(stop, h.forget, wait(time.Second)) }),
	}
	for _, back := range []struct {
		how string
		do  func(*Host) error
	}{{"no reboot", func(*Host) error { return nil }}, {"rebooted", (*Host).forget}} {
		for _, kind := range []fault.Kind{kill, restore, wipe} {
			name := faultNames[kind] + ", " + back.how
			down := func(h *Host, meanwhile ...func() error) error {
				return h.during(kind, append(meanwhile, func() error { return back.do(h) })...)
			}
			trials = append(trials, one(name, func(h *Host) error { return errors.Join(h.age(kind), down(h, wait(outage))) }))
			if kind.LosesDisk() {
				trials = append(trials, trial{"false majority: " + name, 3, func(m []*Host) error { return errors.Join(m[0].age(kind), falseMajority(m, down)) }})
			}
		}
	}
	if p.Harsh {
		losePower := func(h *Host) error { return errors.Join(h.forget(), h.cutPower(time.Now().Add(outage))) }
		trials = append(trials, one("power cut", losePower), all("power cut of all", losePower),
			one("full disk", func(h *Host) error { return h.fillDisk(time.Now().Add(2 * outage)) }),
			one("a start on a full disk", func(h *Host) error { return h.startOnFullDisk(time.Now().Add(2 * outage)) }))
	}
	if p.Moves {
		trials = append(trials, p.moveTrials()...)
	}
	if p.Only == nil {
		return trials
	}
	var chosen []trial
	for _, start := range p.Only {
		matches := slices.DeleteFunc(slices.Clone(trials), func(t trial) bool { return !strings.HasPrefix(t.name, start) })
		if i := slices.IndexFunc(matches, func(t trial) bool { return t.name == start }); i >= 0 {
			matches = matches[i : i+1]
		}
		if chosen = append(chosen, matches...); len(matches) == 0 {
			return nil
		}
	}
	return chosen
}

// tryReplicas plays the trials in a seeded order for p.For, or else once in their own, each when all replicas are current.
func (p *Plan) tryReplicas(start time.Time) error {
	p.random = rand.New(rand.NewPCG(p.Seed, 0))
	rng, machines, trials := p.random, p.members(), p.trials()
	if len(trials) == 0 {
		return errors.New("one of --only matches no fault")
	}
	if _, err := machines[0].operate("resume", "--empty"); err != nil {
		return fmt.Errorf("founding the replicas: %w", err)
	}
	time.Sleep(time.Until(start))
	for played := 0; machines[rng.IntN(len(machines))].awaitCurrent(); played++ {
		next := played % len(trials)
		if over := time.Since(start) >= p.For; p.Once && over {
			return fmt.Errorf("the load has ended after %d of the %d faults, so raise --for", played, len(trials))
		} else if over || p.Once && played == len(trials) {
			break
		} else if next == 0 && !p.Once {
			rng.Shuffle(len(trials), func(a, b int) { trials[a], trials[b] = trials[b], trials[a] })
		}
		rng.Shuffle(len(machines), func(a, b int) { machines[a], machines[b] = machines[b], machines[a] })
		time.Sleep(time.Duration(rng.Int64N(int64(moment))))
		if rng.IntN(4) > 0 { // a machine that keeps failing leads nothing, and would be an easy victim
			preferLeader(machines)
		}
		began := time.Now()
		if err := trials[next].play(machines); err != nil {
			return fmt.Errorf("%s: %w", trials[next].name, err)
		}
		fmt.Printf("Played %q in %v.\n", trials[next].name, time.Since(began).Round(time.Second))
		if p.Moves {
			machines = p.members()
		}
	}
	return nil
}

// preferLeader brings the first machine that leads a shard to the front.
func preferLeader(machines []*Host) {
	status, _ := machines[0].operate("status") // without one, any machine will do
	first := max(0, slices.IndexFunc(machines, func(h *Host) bool { return h.shardsLed(status) != nil }))
	machines[0], machines[first] = machines[first], machines[0]
}

// shardsLed reads those of a machine from a status.
func (h *Host) shardsLed(status string) (shards []uint64) {
	for line := range strings.Lines(status) {
		var shard uint64
		var leader string
		if _, err := fmt.Sscanf(line, "shard %d led by %s", &shard, &leader); err == nil && strings.HasPrefix(leader, fmt.Sprint(h.IP, ":")) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// hangsUp reports whether the victim's process ends on a machine that still answers, so that its sources move at once.
func (t trial) hangsUp() bool {
	return slices.ContainsFunc([]string{faultNames[kill], faultNames[stop], faultNames[restore], faultNames[wipe], longDeath}, func(start string) bool {
		return strings.HasPrefix(t.name, start)
	})
}

func (t trial) play(machines []*Host) error {
	var status string // without one, no shard is excused
	if !t.hangsUp() {
		status, _ = machines[0].operate("status")
	}
	for _, h := range machines[:min(t.victims, len(machines))] {
		connections, err := h.connections()
		if err != nil {
			return err
		}
		h.Log.Add(journal.Event{Kind: journal.Struck, Text: t.name, Number: connections, Numbers: h.shardsLed(status)})
		defer h.Log.Add(journal.Event{Kind: journal.Mended, Text: t.name})
	}
	return t.inflict(machines)
}

// falseMajority has two machines confirm what a third misses. Then one of the two loses its disk, and
// the other hangs. The machines that are left are a majority, and lack what was confirmed.
func falseMajority(m []*Host, loseDisk func(*Host, ...func() error) error) error {
	forgetful, behind, witness := m[0], m[1], m[2]
	p := witness.plan
	err := behind.dropping(p.peersAs("saddr"), p.peersAs("daddr"), wait(moment+time.Second), func() error {
		return errors.Join(witness.do(scenario.Pause), loseDisk(forgetful))
	})
	time.Sleep(outage)
	return errors.Join(err, witness.do(scenario.Resume))
}

// restartInTurn follows the manual's steps for an upgrade that needs a reboot.
func restartInTurn(machines []*Host) error {
	restart := trial{"rolling restart", 1, func(m []*Host) error { return m[0].during(stop, m[0].forget) }}
	for i, h := range machines {
		if !h.awaitCurrent() {
			break
		} else if err := restart.play(machines[i:]); err != nil {
			return err
		}
	}
	return nil
}

func together(machines []*Host, do func(*Host) error) error {
	var all errgroup.Group
	for _, h := range machines {
		all.Go(func() error { return do(h) })
	}
	return all.Wait()
}

func wait(d time.Duration) func() error {
	return func() error { time.Sleep(d); return nil }
}

// age copies the disk that a fault will bring back, and lets the store move on.
func (h *Host) age(kind fault.Kind) error {
	if kind != restore {
		return nil
	}
	defer time.Sleep(moment)
	return h.do(scenario.Backup)
}

func (h *Host) backUpLive() error {
	h.Log.Add(journal.Event{Kind: journal.Burdened, Text: "live backup"})
	file := h.plan.path("backup.tar")
	_, err := h.operate("backup", file)
	return errors.Join(err, os.Remove(file))
}

// peersAs matches the packets that have one of the inbox's machines in a field.
func (p *Plan) peersAs(field string) string {
	machines := With(p.Hosts, Inbox, Process)
	return fmt.Sprintf("ip %s %s-%s", field, machines[0].IP, machines[len(machines)-1].IP)
}

// dropping loses the incoming and the outgoing packets that two nftables expressions match, during some steps.
func (h *Host) dropping(in, out string, steps ...func() error) error {
	chains := ""
	if in != "" {
		chains += "chain in { type filter hook input priority 0; iif eth0 " + in + " drop; }; "
	}
	if out != "" {
		chains += "chain out { type filter hook output priority 0; oif eth0 " + out + " drop; }; "
	}
	return h.filtering(chains, steps...)
}

// sendingSlowly gives a host an outgoing line that its load overfills, behind a deep queue, during some steps.
func (h *Host) sendingSlowly(steps ...func() error) error {
	_, err := fault.Run(h.inside("tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "1mbit", "burst", "16k", "latency", "500ms")...)
	err = errors.Join(err, inTurn(steps))
	_, mendErr := fault.Run(h.inside("tc", "qdisc", "del", "dev", "eth0", "root")...)
	return errors.Join(err, mendErr)
}
