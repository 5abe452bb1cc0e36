//go:build linux

package lab

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"time"

	"lanternpost/lab/fault"
	"lanternpost/lab/journal"
	"lanternpost/lab/scenario"
)

var (
	powerCut        = fault.Kind{Begin: "power cut"}
	fullDisk        = fault.Kind{Begin: "full disk"}
	startOnFullDisk = fault.Kind{Begin: "a start on a full disk"}
	starve          = fault.Kind{Begin: "a tenth of the time on the CPU"}
	narrow          = fault.Kind{Begin: "a line of 1 Mbit/s"}
	swallow         = fault.Kind{Begin: "swallows long packets"}
	garble          = fault.Kind{Begin: "garbles and repeats packets"}
	wrongClock      = fault.Kind{Begin: "wrong clock"}
)

// hardship is a fault that only a run on one machine has.
type hardship struct {
	strikes  func(*Host) bool
	bearable bool // it silences nobody, and so is no excuse for a broken connection, however long it lasts
	inflict  func(h *Host, until time.Time) error
}

var hardships = map[fault.Kind]hardship{
	powerCut:        {inflict: (*Host).cutPower},
	fullDisk:        {having(Authority, Entry, Middle, Exit, Inbox, Proxy), true, (*Host).fillDisk},
	startOnFullDisk: {having(Authority, Entry, Middle, Exit, Inbox, Proxy), false, (*Host).startOnFullDisk},
	starve:          {having(Authority, Entry, Middle, Exit, Inbox, Process, Source, Proxy), true, (*Host).starve},
	narrow:          {nil, true, (*Host).narrow},
	swallow:         {having(Entry, Middle, Exit), false, tamper("meta length > 300 drop")},
	garble: {having(Entry, Middle, Exit), false, tamper(
		"numgen random mod 4 == 0 @th,320,8 set 85", "numgen random mod 4 == 0 dup to ip daddr device eth0")},
	wrongClock: {func(h *Host) bool { // at most f authorities
		return having(Entry, Middle, Exit, Inbox, Process, Proxy)(h) || h == With(h.plan.Hosts, Authority)[0]
	}, true, (*Host).stepClock},
}

func having(roles ...Role) func(*Host) bool {
	return func(h *Host) bool { return slices.Contains(roles, h.Role) }
}

func (s hardship) play(h *Host, name string, until time.Time) error {
	if s.bearable {
		h.Log.Add(journal.Event{Kind: journal.Burdened, Text: name})
	} else {
		defer h.struck(name)()
	}
	return s.inflict(h, until)
}

func (h *Host) cutPower(until time.Time) error {
	err := errors.Join(h.do(scenario.Pause), h.volume.losePower())
	h.Kill()
	time.Sleep(time.Until(until) + time.Second) // by when its other processes have gone too
	return errors.Join(err, h.volume.remount(), h.Start())
}

func (h *Host) fillDisk(until time.Time) error {
	err := h.volume.fill()
	time.Sleep(time.Until(until))
	return errors.Join(err, h.volume.free())
}

func (h *Host) startOnFullDisk(until time.Time) error {
	err := h.volume.fill()
	time.Sleep(time.Until(until) / 2)
	err = errors.Join(err, h.do(scenario.Restart))
	time.Sleep(time.Until(until))
	return errors.Join(err, h.volume.free())
}

func (h *Host) starve(until time.Time) (err error) {
	for err == nil && time.Now().Before(until) {
		err = h.do(scenario.Pause)
		time.Sleep(45 * time.Millisecond)
		err = errors.Join(err, h.do(scenario.Resume))
		time.Sleep(5 * time.Millisecond)
	}
	return err
}

func (h *Host) narrow(until time.Time) error {
	err := limit(1, "to-"+h.Name)
	time.Sleep(time.Until(until))
	_, mendErr := fault.Run("tc", "qdisc", "del", "dev", "to-"+h.Name, "root")
	return errors.Join(err, mendErr)
}

// tamper applies nftables rules to the UDP that a host sends.
func tamper(rules ...string) func(*Host, time.Time) error {
	chain := "chain out { type filter hook output priority 0; "
	for _, rule := range rules {
		chain += "meta l4proto udp " + rule + "; "
	}
	return func(h *Host, until time.Time) error { return h.filtering(chain+"}; ", wait(time.Until(until))) }
}

// filtering gives a host some nftables chains during some steps.
func (h *Host) filtering(chains string, steps ...func() error) error {
	_, err := fault.Run(h.inside("nft", "table ip hostile { "+chains+"}")...)
	err = errors.Join(err, inTurn(steps))
	_, mendErr := fault.Run(h.inside("nft", "delete table ip hostile")...)
	return errors.Join(err, mendErr)
}

func (h *Host) stepClock(until time.Time) error {
	const days400 = 400 * 24 * time.Hour
	steps := []time.Duration{45 * time.Second, -45 * time.Second, time.Hour, -time.Hour, days400, -days400}
	step := steps[(slices.Index(h.plan.Hosts, h)+h.clockSteps)%len(steps)]
	h.clockSteps++
	h.Log.Add(journal.Event{Kind: journal.Burdened, Text: "clock off by " + step.String()})
	err := h.setClock(step)
	time.Sleep(time.Until(until))
	return errors.Join(err, h.setClock(0))
}

func (h *Host) clockPath() string { return h.plan.path(h.Name + ".clock") }

// setClock writes in place, since the program has the file mapped.
func (h *Host) setClock(off time.Duration) error {
	file, err := os.OpenFile(h.clockPath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(off/time.Second)), file.Close())
}
