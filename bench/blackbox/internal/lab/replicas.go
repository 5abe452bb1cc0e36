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

// settled is in the status of an inbox whose replicas are all current, and none of which is to move.
const settled = "moves      none"

// Patience is how long the replicas may take to become current after a fault.
func (p *Plan) Patience() time.Duration {
	if p.Untimed {
		return 5 * time.Minute
	}
	return time.Minute
}

// layOutReplicas gives one replicated inbox a network that has room to spare, so that each wait is the inbox's.
func (p *Plan) layOutReplicas() error {
	if p.Replicas < 3 || p.Restores > 0 {
		return errors.New("--replicas needs three or more, and no --restores")
	} else if p.Moves && p.Replicas != len(zones) {
		return errors.New("--moves begins with --replicas 3")
	}
	machines := p.Replicas
	if p.Moves {
		machines *= 2
	}
	p.add(Authority, 100, 100, 100, 100)
	p.add(Entry, 100, 100)
	p.add(Middle, 100, 100, 100, 100)
	p.add(Exit, 100, 100)
	p.add(Inbox, 0)
	p.add(Process, make([]int, machines-1)...)
	for _, h := range With(p.Hosts, Inbox, Process)[p.Replicas:] {
		h.outside.Store(true)
	}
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
		for _, peer := range p.members() {
			if peers = append(peers, peer.IP.String()); p.Moves {
				peers[len(peers)-1] += "=" + peer.zone()
			}
		}
		err = errors.Join(os.Mkdir(original, 0o700), p.network.Identity(first.node).Save(filepath.Join(original, "identity.key")))
		init := []string{p.Program, "inbox", "--dir", original, "init", "--peers", strings.Join(peers, ","), "--shards", fmt.Sprint(p.Shards())}
		if init = append(init, "--address", first.Front().String(), "--plain-api", "--api", first.SecondAddress()); p.Moves {
			init = append(init, "--heal-after", healAfter.String())
		}
		_, initErr := fault.Run(init...)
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
	began := time.Now()
	status, current := h.awaitStatus(began, settled)
	if current {
		h.Log.Add(journal.Event{Kind: journal.AllCurrent, Began: began})
	} else {
		h.Log.Add(journal.Event{Kind: journal.NotCurrent, Began: began, Text: status})
	}
	return current
}
