// Package system runs the system under test, through its adapter.
package system

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"lanternpost/bench/referee/internal/netns"
	"lanternpost/bench/referee/internal/wan"
	"lanternpost/internal/lab/scenario"
)

// System is the processes of all hosts, which are named by their index.
type System struct {
	adapter []string
	workDir string
	hosts   []scenario.Host
	network *wan.Network

	reaping    sync.WaitGroup
	firstCrash chan struct{}

	mu      sync.Mutex
	groups  map[int]int // the process group of each running host
	crashed []string
}

// Prepare has the adapter, a command line, write its launchers into workDir.
func Prepare(ctx context.Context, adapter []string, workDir string, hosts []scenario.Host, network *wan.Network) (*System, error) {
	var roster []scenario.Member
	for i, h := range hosts {
		roster = append(roster, scenario.Member{Host: h, Address: wan.Address(i)})
		if err := os.MkdirAll(filepath.Join(workDir, h.Name), 0o700); err != nil {
			return nil, err
		}
	}
	if err := scenario.WriteRoster(workDir, roster); err != nil {
		return nil, err
	}
	s := &System{
		adapter: adapter, workDir: workDir, hosts: hosts, network: network,
		firstCrash: make(chan struct{}), groups: map[int]int{},
	}
	_, err := s.callAdapter(ctx, "prepare")
	return s, err
}

// Inspect returns the adapter's account of the running system. An error means
// that the system is not fit to be measured.
func (s *System) Inspect(ctx context.Context) (string, error) { return s.callAdapter(ctx, "inspect") }

// callAdapter runs the adapter in a namespace with no network.
func (s *System) callAdapter(ctx context.Context, verb string) (string, error) {
	offline, err := netns.New()
	if err != nil {
		return "", err
	}
	defer offline.Close()
	cmd := exec.CommandContext(ctx, s.adapter[0], slices.Concat(s.adapter[1:], []string{verb, s.workDir})...)
	cmd.Stderr = os.Stderr
	var out []byte
	if err := offline.Do(func() (err error) { out, err = cmd.Output(); return err }); err != nil {
		return "", fmt.Errorf("adapter %s: %w\n%s", verb, err, out)
	}
	return strings.TrimSpace(string(out)), nil
}

// Launch starts a host's launcher, if it has one, in a process group of its own.
func (s *System) Launch(host int) error {
	dir := filepath.Join(s.workDir, s.hosts[host].Name)
	launcher := filepath.Join(dir, "launch")
	if _, err := os.Stat(launcher); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	log, err := os.OpenFile(filepath.Join(dir, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(launcher)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}

	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.network.On(host, cmd.Start); err != nil {
		return fmt.Errorf("launch %s: %w", s.hosts[host].Name, err)
	}
	s.groups[host] = cmd.Process.Pid
	s.reaping.Go(func() { s.reap(host, cmd) })
	return nil
}

// reap waits for a launcher, and notes it if nobody asked it to end.
func (s *System) reap(host int, cmd *exec.Cmd) {
	_ = cmd.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.groups[host] != cmd.Process.Pid {
		return
	}
	s.signalLocked(host, syscall.SIGKILL)
	s.crashed = append(s.crashed, fmt.Sprintf("%s (%s)", s.hosts[host].Name, cmd.ProcessState))
	if len(s.crashed) == 1 {
		close(s.firstCrash)
	}
}

// Signal signals all of a host's processes.
func (s *System) Signal(host int, signal syscall.Signal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.signalLocked(host, signal)
}

func (s *System) signalLocked(host int, signal syscall.Signal) {
	group, running := s.groups[host]
	if !running {
		return
	}
	_ = syscall.Kill(-group, signal) // fails only if the group is already empty
	if signal == syscall.SIGKILL {
		delete(s.groups, host)
	}
}

// FirstCrash is closed when a launcher first ends by itself.
func (s *System) FirstCrash() <-chan struct{} { return s.firstCrash }

// Crashed lists the hosts whose launchers ended by themselves.
func (s *System) Crashed() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.crashed)
}

// Stop kills every host's processes.
func (s *System) Stop() {
	for host := range s.hosts {
		s.Signal(host, syscall.SIGKILL)
	}
	s.reaping.Wait()
}
