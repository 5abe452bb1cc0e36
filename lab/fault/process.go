//go:build unix

package fault

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
)

// Process is one life of a host: a program and its children, in a process group of their own.
type Process struct {
	PID    int
	doomed atomic.Bool
	gone   chan struct{}
}

// Spawn starts a command that appends its output to a log. When it has ended, Spawn
// calls ended, with an error if nobody had asked it to.
func Spawn(cmd *exec.Cmd, logPath string, ended func(crash error)) (*Process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, cmp.Or(cmd.SysProcAttr, &syscall.SysProcAttr{})
	// It then misses the terminal's signals, and if it is paused when its parent dies, the kernel hangs it up.
	cmd.SysProcAttr.Setpgid = true
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{PID: cmd.Process.Pid, gone: make(chan struct{})}
	go func() {
		defer close(p.gone)
		_ = cmd.Wait() // its state says how it ended
		p.signal(syscall.SIGKILL)
		if p.doomed.Load() {
			ended(nil)
		} else {
			ended(errors.New(cmd.ProcessState.String()))
		}
	}()
	return p, nil
}

// Gone is closed once the process has ended, and Spawn has said so.
func (p *Process) Gone() <-chan struct{} { return p.gone }

func (p *Process) signal(s syscall.Signal) {
	select {
	case <-p.gone: // its number may be another's by now
	default:
		_ = syscall.Kill(-p.PID, s) // fails only if the group is already empty
	}
}

// End sends a signal that the process does not survive, and waits for that.
func (p *Process) End(s syscall.Signal) {
	p.doomed.Store(true)
	p.signal(s)
	<-p.gone
}

// Run runs a command to its end, and returns its standard output.
func Run(command ...string) (string, error) {
	cmd := exec.Command(command[0], command[1:]...)
	var complaint strings.Builder
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", strings.Join(command, " "), err, complaint.String())
	}
	return strings.TrimSpace(string(output)), nil
}
