//go:build linux

package lab

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"lanternpost/bench/blackbox/internal/record"
)

// Host is one node, with its disk. Only one goroutine at a time may act on it.
type Host struct {
	Name         string
	Role         Role
	Machine      int
	IP           netip.Addr
	Port         uint16
	Mbit         int    `json:",omitempty"`
	Key          string `json:",omitempty"` // an authority's
	InboxAddress string `json:",omitempty"`
	Token        string `json:",omitempty"` // of an inbox's API

	// The rest is set on the host's own machine. Disk is the folder that a fault may replace.
	Log     record.Log      `json:"-"`
	Disk    string          `json:"-"`
	Command func() []string `json:"-"`

	plan    *Plan
	process *os.Process
	doomed  atomic.Bool
	exited  chan struct{}
}

// Address is where the host serves everyone.
func (h *Host) Address() string { return netip.AddrPortFrom(h.IP, h.Port).String() }

// SecondAddress is an authority's peer port, or an inbox's API.
func (h *Host) SecondAddress() string { return netip.AddrPortFrom(h.IP, h.Port+1).String() }

// ProxyAddress is where a proxy serves its programs.
func (h *Host) ProxyAddress() string { return fmt.Sprint("127.0.0.1:", h.Port) }

func (h *Host) diskName() string {
	if h.Role == Inbox {
		return "store"
	}
	return "state"
}

func (h *Host) logPath() string { return h.plan.path(h.Name + ".log") }

// run runs a command to its end, and returns its standard output.
func run(command ...string) (string, error) {
	cmd := exec.Command(command[0], command[1:]...)
	var complaint strings.Builder
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", strings.Join(command, " "), err, complaint.String())
	}
	return strings.TrimSpace(string(output)), nil
}

// Launch starts a command at the host's address, writing to the host's log. It ends with this process.
func (h *Host) Launch(command []string) (*exec.Cmd, error) {
	output, err := os.OpenFile(h.logPath(), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	command = h.inside(command...)
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr = output, output
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd, cmd.Start()
}

// Start runs the host's Command, and records it if that ends by itself.
func (h *Host) Start() error {
	cmd, err := h.Launch(h.Command())
	if err != nil {
		return err
	}
	h.process, h.exited = cmd.Process, make(chan struct{})
	h.doomed.Store(false)
	go func() {
		defer close(h.exited)
		if err := cmd.Wait(); !h.doomed.Load() {
			h.Log.Add(record.Event{Kind: record.Crashed, Text: fmt.Sprint("it ended by itself: ", err)})
		}
	}()
	return nil
}

// signal ignores a process that has ended, since Start has recorded that.
func (h *Host) signal(signal syscall.Signal) {
	_ = h.process.Signal(signal)
	if h.Role == Database {
		h.signalBackends(signal)
	}
}

// Kill ends the process at once, and waits for that.
func (h *Host) Kill() {
	h.doomed.Store(true)
	h.signal(syscall.SIGKILL)
	<-h.exited
}

// replace makes a folder a copy of another, whole or not at all even in a power cut.
// It syncs only the copy, so that what a node has left unsynced stays so.
func replace(folder, original string) error {
	next := folder + ".next"
	if err := errors.Join(os.RemoveAll(next), os.MkdirAll(folder, 0o700)); err != nil {
		return err
	}
	if _, err := run("cp", "-a", original, next); err != nil {
		return err
	}
	if err := filepath.WalkDir(next, func(path string, _ fs.DirEntry, err error) error { return errors.Join(err, syncPath(path)) }); err != nil {
		return err
	}
	if err := unix.Renameat2(unix.AT_FDCWD, next, unix.AT_FDCWD, folder, unix.RENAME_EXCHANGE); err != nil {
		return err
	}
	return errors.Join(syncPath(filepath.Dir(folder)), os.RemoveAll(next))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
