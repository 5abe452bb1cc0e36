//go:build linux

// Package lab builds a network of real processes with the documented commands,
// each in a network namespace of its own, and inflicts faults on it.
package lab

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"lanternpost/bench/audit/internal/record"
)

// Role is what a host does.
type Role string

const (
	Authority Role = "authority"
	Entry     Role = "entry"
	Middle    Role = "middle"
	Exit      Role = "exit"
	Inbox     Role = "inbox"
	Source    Role = "source"
	Proxy     Role = "proxy"
)

// Host is one machine. Only one goroutine at a time may act on it.
type Host struct {
	Name, IP, Dir string
	Role          Role
	Mbit          int
	Log           record.Log

	// Disk is the folder that a fault may replace, and KeepsDisk forbids that.
	Disk      string
	KeepsDisk bool
	// Command is what the host runs, given how often it has lost its disk.
	Command func(disksLost int) []string

	busy      sync.Mutex
	disksLost int
	process   *os.Process
	doomed    atomic.Bool
	exited    chan struct{}
}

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

// ip runs iproute2 commands, one a line.
func ip(format string, args ...any) error {
	for line := range strings.Lines(fmt.Sprintf(format, args...)) {
		if _, err := run(append([]string{"ip"}, strings.Fields(line)...)...); err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) logPath() string { return filepath.Join(h.Dir, "log") }

// Launch starts a command in the host's namespace, writing to the host's log.
func (h *Host) Launch(command []string) (*exec.Cmd, error) {
	output, err := os.OpenFile(h.logPath(), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	cmd := exec.Command("ip", append([]string{"netns", "exec", h.Name}, command...)...)
	cmd.Stdout, cmd.Stderr = output, output
	return cmd, cmd.Start()
}

// Start runs the host's Command, and records it if that ends by itself.
func (h *Host) Start() error {
	cmd, err := h.Launch(h.Command(h.disksLost))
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
func (h *Host) signal(signal syscall.Signal) { _ = h.process.Signal(signal) }

// Kill ends the process at once, and waits for that.
func (h *Host) Kill() {
	h.doomed.Store(true)
	h.signal(syscall.SIGKILL)
	<-h.exited
}

// replace makes a folder a copy of another.
func replace(folder, original string) error {
	if err := os.RemoveAll(folder); err != nil {
		return err
	}
	_, err := run("cp", "-a", original, folder)
	return err
}
