// Package system runs the system under test, through its adapter.
package system

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"lanternpost/bench/referee/internal/netns"
	"lanternpost/bench/referee/internal/wan"
	"lanternpost/lab/fault"
	"lanternpost/lab/scenario"
)

// System is the processes of all hosts, which are named by their index.
type System struct {
	adapter []string
	workDir string
	hosts   []scenario.Host
	network *wan.Network

	running    []*fault.Host
	firstCrash chan struct{}

	mu      sync.Mutex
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
		firstCrash: make(chan struct{}),
	}
	link := func(f scenario.Fault) error {
		network.Apply(f)
		return nil
	}
	for host := range hosts {
		s.running = append(s.running, &fault.Host{Spawn: func() (*fault.Process, error) { return s.spawn(host) }, Link: link})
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

// Launch starts every host's launcher.
func (s *System) Launch() error {
	for _, h := range s.running {
		if err := h.Start(); err != nil {
			return err
		}
	}
	return nil
}

// Apply inflicts a fault now.
func (s *System) Apply(f scenario.Fault) error {
	log.Printf("%v: %s %s", f.At, f.Action, s.hosts[f.Host].Name)
	return s.running[f.Host].Apply(f)
}

// spawn starts a host's launcher, if it has one.
func (s *System) spawn(host int) (p *fault.Process, err error) {
	name := s.hosts[host].Name
	dir := filepath.Join(s.workDir, name)
	cmd := exec.Command(filepath.Join(dir, "launch"))
	if _, err := os.Stat(cmd.Path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	err = s.network.On(host, func() (err error) {
		p, err = fault.Spawn(cmd, filepath.Join(dir, "log"), func(crash error) { s.noteEnd(name, crash) })
		return err
	})
	return p, err
}

func (s *System) noteEnd(name string, crash error) {
	if crash == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.crashed = append(s.crashed, fmt.Sprintf("%s (%v)", name, crash))
	if len(s.crashed) == 1 {
		close(s.firstCrash)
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
	var stopping sync.WaitGroup
	for _, h := range s.running {
		stopping.Go(h.Kill)
	}
	stopping.Wait()
}
