package testnet

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"lanternpost/internal/base/config"
	"lanternpost/lab/scenario"
	"lanternpost/lab/scenario/generate"
	"lanternpost/lab/testnet/machine"
	"lanternpost/lab/testnet/plan"
)

// The files of a standing network's folder.
const (
	lockFile   = "testnet.lock"
	rosterFile = "testnet.json"
	logFile    = "testnet.log"
)

const pollInterval = 50 * time.Millisecond

// ErrDown means that no network runs from a folder.
var ErrDown = errors.New("no testnet is up")

// Shape is the command line's way to describe a network without traffic.
type Shape struct {
	Relays   int             `default:"12" help:"Number of relays, 8 or more, with a spread of capacities and regions."`
	Scenario string          `type:"existingdir" placeholder:"DIR" help:"Take the hosts and delays from this scenario instead."`
	Epoch    config.Duration `default:"10s" help:"Length of an epoch."`
	Allow    []string        `placeholder:"HOST:PORT" help:"Destinations that exits may reach besides the inbox."`
	Page     string          `default:"127.0.0.1:0" placeholder:"HOST:PORT" help:"Where to serve the network page (default: a free port on loopback)."`
	Seed     uint64          `default:"1" help:"Seed of the relays' regions and losses."`
}

func (s Shape) plan() (*plan.Plan, error) {
	network, err := generate.Network(generate.Params{Seed: s.Seed, Relays: s.Relays, Load: 1, Duration: time.Second, Clients: 1, Destinations: 1})
	if s.Scenario != "" {
		network, err = scenario.ReadNetwork(s.Scenario, scenario.TestnetActions...)
	}
	if err != nil {
		return nil, err
	}
	return plan.New(network, plan.Settings{Seed: rand.Uint64(), Epoch: s.Epoch, Allow: s.Allow, Machines: 1})
}

// Serve runs a new network from dir until ctx ends. It calls ready once clients can use it.
func Serve(ctx context.Context, shape Shape, dir string, logger *slog.Logger, ready func()) error {
	p, err := shape.plan()
	if err != nil {
		return err
	}
	if err := claimFolder(dir); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(dir, lockFile))
	if locked, err := lock.TryLock(); !locked {
		return cmp.Or(err, fmt.Errorf("a testnet is already up in %s", dir))
	}
	defer lock.Close()
	if err := errors.Join(os.RemoveAll(filepath.Join(dir, rosterFile)), os.RemoveAll(filepath.Join(dir, "hosts"))); err != nil {
		return err
	}
	m, stop, err := startLocal(machine.Config{Plan: p, Dir: dir, Page: shape.Page, Logger: logger})
	if err != nil {
		return err
	}
	defer stop()
	founding, cancel := context.WithTimeout(ctx, setUpLimit)
	defer cancel()
	if _, err := m.AwaitConsensus(founding); err != nil {
		return err
	}
	text, err := json.Marshal(newRoster(m))
	if err == nil {
		err = config.WriteAtomic(filepath.Join(dir, rosterFile), text, 0o644)
	}
	if err != nil {
		return err
	}
	ready()
	<-ctx.Done()
	return os.Remove(filepath.Join(dir, rosterFile))
}

// claimFolder accepts a new or empty folder, or one that a testnet has used, whose hosts it may then replace.
func claimFolder(dir string) error {
	entries, _ := os.ReadDir(dir)
	if _, err := os.Stat(filepath.Join(dir, lockFile)); len(entries) > 0 && errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s holds other files; name a new or empty folder", dir)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	lock, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return lock.Close()
}

// Up runs this program with args, which must lead to Serve, in the background, and returns once the network is ready.
func Up(ctx context.Context, shape Shape, dir string, args []string) error {
	if _, err := shape.plan(); err != nil {
		return err
	}
	if err := claimFolder(dir); err != nil {
		return err
	}
	if running(dir) {
		return fmt.Errorf("a testnet is already up in %s", dir)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(dir, logFile))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(self, args...)
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan struct{})
	go func() {
		_ = cmd.Wait() // its log says why
		close(ended)
	}()
	for {
		if r, err := readRoster(dir); err == nil && r.PID == cmd.Process.Pid {
			return nil
		}
		select {
		case <-time.After(pollInterval):
		case <-ended:
			text, _ := os.ReadFile(log.Name())
			return fmt.Errorf("the testnet did not come up:\n%s", bytes.TrimSpace(text))
		case <-ctx.Done():
			_ = cmd.Process.Signal(syscall.SIGTERM)
			<-ended
			return context.Cause(ctx)
		}
	}
}

// running reports whether a live process holds the folder's lock.
func running(dir string) bool {
	lock := flock.New(filepath.Join(dir, lockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	locked, err := lock.TryRLock()
	return !locked && err == nil
}

// Down stops the network that runs from dir, and returns once all its processes are gone.
func Down(ctx context.Context, dir string) error {
	r, err := readRoster(dir)
	if err != nil {
		return err
	}
	if err := syscall.Kill(r.PID, syscall.SIGTERM); err != nil {
		return err
	}
	for running(dir) && ctx.Err() == nil {
		time.Sleep(pollInterval)
	}
	return ctx.Err()
}
