//go:build linux

package lab

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"lanternpost/lab/fault"
	"lanternpost/lab/journal"
)

// catchUpLimit is how long the replicas may take to become current after a fault.
const catchUpLimit = time.Minute

// layOutReplicas gives one replicated inbox a network that has room to spare, so that each wait is the inbox's.
func (p *Plan) layOutReplicas() error {
	if p.Replicas < 3 || p.Restores > 0 {
		return errors.New("--replicas needs three or more, and no --restores")
	}
	p.add(Authority, 100, 100, 100, 100)
	p.add(Entry, 100, 100)
	p.add(Middle, 100, 100, 100, 100)
	p.add(Exit, 100, 100)
	p.add(Inbox, 0)
	p.add(Process, make([]int, p.Replicas-1)...)
	p.add(Source, 0, 0, 0)
	return nil
}

// installReplica gives a machine its copy of the folder that `inbox init --peers` makes.
func (h *Host) installReplica() error {
	p, first := h.plan, h.inbox()
	original := p.path("tips")
	var err error
	p.initialised.Do(func() {
		var peers []string
		for _, peer := range first.Processes() {
			peers = append(peers, peer.IP.String())
		}
		err = errors.Join(os.Mkdir(original, 0o700), p.network.Identity(first.node).Save(filepath.Join(original, "identity.key")))
		_, initErr := fault.Run(p.Program, "inbox", "--dir", original, "init", "--peers", strings.Join(peers, ","), "--address", first.Front().String(), "--plain-api", "--api", first.SecondAddress())
		err = errors.Join(err, initErr, os.WriteFile(filepath.Join(original, "api.token"), []byte(p.Token()), 0o600))
	})
	settings, readErr := os.ReadFile(filepath.Join(original, "inbox.toml"))
	settings = bytes.Replace(settings, []byte(first.SecondAddress()), []byte(h.SecondAddress()), 1)
	return errors.Join(err, readErr, fault.Replace(h.folder, original), os.WriteFile(filepath.Join(h.folder, "inbox.toml"), settings, 0o600), fault.Sync(h.folder), h.forget())
}

// memory is the host's own part of the run's tmpfs.
func (h *Host) memory() string { return filepath.Join("/run", h.Name) }

// forget does to a host's memory what a reboot does.
func (h *Host) forget() error {
	return errors.Join(os.RemoveAll(h.memory()), os.Mkdir(h.memory(), 0o700))
}

// operate runs one of the inbox's commands on the host.
func (h *Host) operate(args ...string) (string, error) {
	return fault.Run(h.inside(append([]string{h.plan.Program, "inbox", "--dir", h.folder}, args...)...)...)
}

// connections counts those that exits have open to the host, by the kernel's list.
func (h *Host) connections() (uint64, error) {
	list, err := fault.Run(h.inside("ss", "-Htn", "sport", fmt.Sprint(":", h.Port))...)
	return uint64(strings.Count(list, "ESTAB")), err
}

// awaitCurrent waits as the manual tells an operator to, and reports whether that ended.
func (h *Host) awaitCurrent() bool {
	for began := time.Now(); ; time.Sleep(time.Second / 4) {
		status, err := h.operate("status")
		if strings.Contains(status, "all current") {
			h.Log.Add(journal.Event{Kind: journal.AllCurrent, Began: began})
			return true
		} else if time.Since(began) > catchUpLimit {
			h.Log.Add(journal.Event{Kind: journal.NotCurrent, Began: began, Text: fmt.Sprint(status, " ", err)})
			return false
		}
	}
}
