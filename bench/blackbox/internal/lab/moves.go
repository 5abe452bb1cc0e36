//go:build linux

package lab

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"lanternpost/lab/fault"
	"lanternpost/lab/journal"
	"lanternpost/lab/scenario"
)

// With Moves, an inbox has one or two machines in each of these zones.
var zones = []string{"east", "west", "north"}

// healAfter is between an outage and a long one, so that a machine returns both before and after it is replaced.
const healAfter = 10 * time.Second

func (h *Host) zone() string {
	return zones[slices.Index(With(h.plan.Hosts, Inbox, Process), h)%len(zones)]
}

// members returns the machines that are the inbox's now.
func (p *Plan) members() []*Host {
	return slices.DeleteFunc(With(p.Hosts, Inbox, Process), func(h *Host) bool { return h.outside.Load() })
}

// moveTrials name their own victims. Each begins by growing or shrinking the inbox, if it needs that.
func (p *Plan) moveTrials() []trial {
	amid := func(kind fault.Kind) func(machines []*Host) error {
		return func(machines []*Host) error { // for which a shard may wait, so all count as victims
			time.Sleep(time.Second / 2)
			return trial{faultNames[kind] + " amid moves", len(machines), func(m []*Host) error { return m[0].during(kind, wait(moment)) }}.play(machines)
		}
	}
	loseZone := func(name string, kind fault.Kind) trial {
		return trial{name, 0, func(m []*Host) error {
			if err := p.grow(nil); err != nil {
				return err
			}
			lost := slices.DeleteFunc(p.members(), func(h *Host) bool { return h.zone() != m[0].zone() })
			return trial{name, len(lost), func(m []*Host) error {
				return together(m, func(h *Host) error { return h.during(kind, wait(healAfter+moment)) })
			}}.play(lost)
		}}
	}
	trials := []trial{
		{journal.Growing, 0, func(m []*Host) error { return errors.Join(p.shrink(m, nil), p.grow(nil)) }},
		{journal.Shrinking, 0, func(m []*Host) error { return errors.Join(p.grow(nil), p.shrink(m, nil)) }},
		loseZone(journal.ZoneLost+"killed", kill), loseZone(journal.ZoneLost+"cut off", cut),
		{"heal", 0, func(m []*Host) error { return errors.Join(p.grow(nil), heal(p.leavers(m)[0])) }},
	}
	for _, kind := range []fault.Kind{kill, pause, wipe} {
		trials = append(trials,
			trial{faultNames[kind] + " while it grows", 0, func(m []*Host) error { return errors.Join(p.shrink(m, nil), p.grow(amid(kind))) }})
		if !kind.LosesDisk() {
			trials = append(trials,
				trial{faultNames[kind] + " while it shrinks", 0, func(m []*Host) error { return errors.Join(p.grow(nil), p.shrink(m, amid(kind))) }})
		}
	}
	return trials
}

// operator is the machine at the inbox's address, which stays.
func (p *Plan) operator() *Host { return With(p.Hosts, Inbox)[0] }

// changing records a change of machines, and waits until its moves are done. meanwhile may be nil.
func (p *Plan) changing(name string, hosts []*Host, change func(*Host) error, meanwhile func([]*Host) error) error {
	if len(hosts) == 0 || !p.operator().awaitCurrent() {
		return nil
	}
	stayers := slices.DeleteFunc(p.members(), func(h *Host) bool { return slices.Contains(hosts, h) })
	for _, h := range hosts {
		defer h.struck(name)()
	}
	for _, h := range hosts {
		if err := change(h); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	if meanwhile != nil {
		p.random.Shuffle(len(stayers), func(a, b int) { stayers[a], stayers[b] = stayers[b], stayers[a] })
		if err := meanwhile(stayers); err != nil {
			return err
		}
	}
	p.operator().awaitCurrent()
	return nil
}

// grow has every machine join that is outside.
func (p *Plan) grow(meanwhile func([]*Host) error) error {
	outside := slices.DeleteFunc(With(p.Hosts, Process), func(h *Host) bool { return !h.outside.Load() })
	return p.changing(journal.Growing, outside, (*Host).join, meanwhile)
}

func (h *Host) join() error {
	file := h.plan.path(h.Name + ".join")
	adding := h.plan.operator()
	err := h.plan.insist(adding.inside("sh", "-c", `"$0" inbox --dir "$1" peer add "$2" --zone "$3" >"$4"`, h.plan.Program, adding.folder, h.IP.String(), h.zone(), file))
	if err = errors.Join(err, os.RemoveAll(h.folder), os.RemoveAll(h.Backup), h.forget()); err != nil {
		return err
	} else if _, err := h.operate("join", file, "--api", h.SecondAddress()); err != nil {
		return err
	}
	h.outside.Store(false)
	return errors.Join(os.Remove(file), h.do(scenario.Restart))
}

// leavers returns one machine of each zone that has two. It prefers those that come first among some.
func (p *Plan) leavers(preferred []*Host) (leavers []*Host) {
	members := p.members()
	for _, h := range slices.Concat(preferred, members) {
		inZone := func(other *Host) bool { return other.zone() == h.zone() }
		if h != p.operator() && slices.Contains(members, h) && !slices.ContainsFunc(leavers, inZone) &&
			slices.ContainsFunc(members, func(other *Host) bool { return other != h && inZone(other) }) {
			leavers = append(leavers, h)
		}
	}
	return leavers
}

// shrink leaves one machine in each zone.
func (p *Plan) shrink(preferred []*Host, meanwhile func([]*Host) error) error {
	leavers := p.leavers(preferred)
	err := p.changing(journal.Shrinking, leavers, (*Host).remove, meanwhile)
	for _, h := range leavers {
		h.awaitEnd()
	}
	return err
}

func (h *Host) remove() error {
	h.outside.Store(true)
	removing := h.plan.operator()
	return h.plan.insist(removing.inside(h.plan.Program, "inbox", "--dir", removing.folder, "peer", "remove", h.IP.String()))
}

// insist repeats a change of machines while the store is unavailable, as on a busy machine. A removal may then have taken effect.
func (p *Plan) insist(command []string) error {
	for began, repeated := time.Now(), false; ; repeated = true {
		_, err := fault.Run(command...)
		if err == nil || repeated && strings.Contains(err.Error(), "not one of the inbox's machines") {
			return nil
		} else if !strings.Contains(err.Error(), "answered 503") || time.Since(began) > p.Patience() {
			return err
		}
	}
}

// awaitEnd waits for a removed machine, which must end by itself.
func (h *Host) awaitEnd() {
	select {
	case <-h.Process().Gone():
	case <-time.After(h.plan.Patience()):
		h.Log.Add(journal.Event{Kind: journal.NotCurrent, Text: "a removed machine goes on running"})
	}
	h.Kill()
}

// heal kills a machine, and does nothing until the others have three copies of every shard again. It then removes
// the machine, and brings it back with its disk and its memory.
func heal(victim *Host) error {
	operator := victim.plan.operator()
	return trial{"heal", 1, func([]*Host) error {
		if err := victim.do(scenario.Kill); err != nil {
			return err
		}
		time.Sleep(healAfter)
		if status, healed := operator.awaitStatus(time.Now(), "all current"); !healed {
			operator.Log.Add(journal.Event{Kind: journal.NotCurrent, Text: "after a death: " + status})
		}
		if err := victim.remove(); err != nil {
			return err
		}
		operator.awaitStatus(time.Now(), settled) // or else the next trial's wait fails
		victim.returns = true
		defer func() { victim.returns = false }()
		if err := victim.do(scenario.Restart); err != nil {
			return err
		}
		victim.awaitEnd()
		return nil
	}}.play([]*Host{victim})
}

// awaitStatus returns the last that it has read, and whether that has a text.
func (h *Host) awaitStatus(began time.Time, text string) (status string, found bool) {
	for ; ; time.Sleep(time.Second / 4) {
		status, err := h.operate("status")
		if found = strings.Contains(status, text); found || time.Since(began) > h.plan.Patience() {
			return fmt.Sprint(status, " ", err), found
		}
	}
}
