//go:build linux

package lab

import (
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"

	"lanternpost/lab/fault"
	"lanternpost/lab/journal"
	"lanternpost/lab/testnet/layout"
)

// Host is one node, with its disk.
type Host struct {
	Name    string
	Role    Role
	Machine int
	IP      netip.Addr
	Port    uint16
	Mbit    int
	Log     journal.Log
	node    layout.Node

	// The rest is set on the host's own machine.
	*fault.Host
	Command    func() []string
	folder     string
	plan       *Plan
	volume     volume // only in a harsh run
	clockSteps int
	backups    int
	restores   uint64
	outside    atomic.Bool // it has yet to join its inbox, or has been removed
	returns    bool        // it runs all the same
}

// Address is where the host serves everyone.
func (h *Host) Address() string { return netip.AddrPortFrom(h.IP, h.Port).String() }

// Front is where exits reach an inbox.
func (h *Host) Front() netip.AddrPort {
	if h.plan.Meddle || h.plan.HangUps {
		return netip.AddrPortFrom(bridgeAddress, h.Port)
	}
	return netip.AddrPortFrom(h.IP, h.Port)
}

// inbox returns the inbox that a process belongs to. Further ones are dealt out in turn.
func (h *Host) inbox() *Host {
	if h.Role == Inbox {
		return h
	}
	inboxes := With(h.plan.Hosts, Inbox)
	return inboxes[slices.Index(With(h.plan.Hosts, Process), h)%len(inboxes)]
}

// Processes returns an inbox and its further processes.
func (h *Host) Processes() []*Host {
	return slices.DeleteFunc(With(h.plan.Hosts, Inbox, Process), func(p *Host) bool { return p.inbox() != h })
}

// SecondAddress is an authority's peer port, or an inbox's API.
func (h *Host) SecondAddress() string { return netip.AddrPortFrom(h.IP, h.Port+1).String() }

// ProxyAddress is where a proxy serves its programs.
func (h *Host) ProxyAddress() string { return fmt.Sprint("127.0.0.1:", h.Port) }

func (h *Host) logPath() string { return h.plan.path(h.Name + ".log") }

func (h *Host) backupPath(n int) string { return h.plan.path(fmt.Sprint(h.Name, ".old", n)) }

// Launch starts a command at the host's address, writing to the host's log. It ends with this process.
func (h *Host) Launch(command []string, ended func(crash error)) (*fault.Process, error) {
	command = h.inside(command...)
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Env = append(cmd.Environ(), "BLACKBOX_CLOCK="+h.clockPath())
	if h.plan.Replicas > 0 {
		cmd.Env = append(cmd.Env, "RUNTIME_DIRECTORY="+h.memory())
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return fault.Spawn(cmd, h.logPath(), ended)
}

// spawn runs the host's Command, and records it if that ends by itself.
func (h *Host) spawn() (*fault.Process, error) {
	if h.outside.Load() && !h.returns {
		return nil, nil
	} else if err := h.install(); err != nil {
		return nil, err
	}
	operated := h.plan.Replicas == 0 && h.restored()
	if operated {
		h.beginIfEmpty()
	}
	life, err := h.Launch(h.Command(), func(crash error) {
		if crash != nil && !h.outside.Load() {
			h.Log.Add(journal.Event{Kind: journal.Crashed, Text: fmt.Sprint("it ended by itself: ", crash)})
		}
	})
	if operated && err == nil {
		go h.resumeIfRestored(life)
	}
	return life, err
}
