// Package engine keeps a state that the authorities agree on, with CometBFT.
//
// It runs CometBFT's consensus reactor alone. A block holds one entry or none.
// Blocks live in memory, and only the last few; the disk holds one checkpoint.
// A member that is behind takes a checkpoint from the others before it votes.
package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
)

const (
	// MaxEntryBytes bounds one entry.
	MaxEntryBytes = 48 << 20
	// keptBlocks is how many blocks and checkpoints stay in memory.
	keptBlocks = 4
)

// State is an immutable value that entries advance.
type State interface {
	// Next returns the state after entry, or why entry may not follow. It is deterministic.
	Next(entry []byte) (State, error)
	// Members returns who decides on the entries that follow.
	Members() []keys.ID
	// Encode returns the same bytes on every member.
	Encode() []byte
}

// Peer is a member's addresses.
type Peer struct {
	ID          keys.ID
	Address     string // where it serves Log.Routes
	PeerAddress string // where its reactor listens
}

// Config describes one member's log.
type Config struct {
	Name     string // the same on every member
	Identity *keys.Identity
	Peers    []Peer // every member, this one too
	Listen   string
	Dir      string

	Genesis State
	Decode  func([]byte) (State, error)
	// OnCommit hears of each new state, in order. After a catch-up it skips some.
	OnCommit func(State)

	// Timeout is how long the members wait for a proposer at first.
	Timeout time.Duration
	Client  *http.Client
	Dial    func(ctx context.Context, network, address string) (net.Conn, error)
	Logger  *slog.Logger
}

// Log is one member's copy of the agreed state.
type Log struct {
	cfg       Config
	available chan struct{} // tells the reactor that there is a proposal
	woken     chan struct{}
	attending atomic.Int32
	checked   chan struct{}
	caughtUp  chan struct{}
	kept      atomic.Pointer[[]*checkpoint] // oldest first

	replica *replica // Run's alone

	mu       sync.Mutex
	state    State
	proposal []byte
	tried    []byte // the last entry that followed state,
	result   State  // and where it led
}

// Open reads the member's checkpoint, if it has one.
func Open(cfg Config) (*Log, error) {
	l := &Log{
		cfg: cfg, state: cfg.Genesis,
		available: make(chan struct{}, 1), woken: make(chan struct{}, 1),
		checked: make(chan struct{}), caughtUp: make(chan struct{}),
	}
	l.kept.Store(new([]*checkpoint))
	if err := config.MakeDir(cfg.Dir); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(l.checkpointPath())
	if errors.Is(err, fs.ErrNotExist) {
		return l, l.begin()
	} else if err != nil {
		return nil, err
	}
	saved, err := decodeCheckpoint(data)
	if err == nil {
		err = l.restore(saved)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w; remove the folder to catch up from the other authorities", l.checkpointPath(), err)
	}
	return l, nil
}

func (l *Log) checkpointPath() string { return filepath.Join(l.cfg.Dir, "checkpoint.json") }

// Checked closes once the other members have been asked, and none that answered is ahead of this one.
func (l *Log) Checked() <-chan struct{} { return l.checked }

// CaughtUp closes once a quorum has answered and none of it is ahead of this member.
func (l *Log) CaughtUp() <-chan struct{} { return l.caughtUp }

// Height returns how many blocks have been agreed.
func (l *Log) Height() int64 {
	if kept := *l.kept.Load(); len(kept) > 0 {
		return kept[len(kept)-1].block.Height
	}
	return 0
}

// Attend runs the reactor until ctx ends, and a little longer for members that lag.
// The reactor polls 10,000 times a second, so it is stopped while no entry is expected.
func (l *Log) Attend(ctx context.Context) {
	if l.attending.Add(1) == 1 {
		signal(l.woken)
	}
	context.AfterFunc(ctx, func() {
		time.AfterFunc(2*l.cfg.Timeout, func() {
			if l.attending.Add(-1) == 0 {
				signal(l.woken)
			}
		})
	})
}

// Propose offers entry as the next one, in place of this member's last offer.
func (l *Log) Propose(entry []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, err := l.try(entry); err != nil {
		return err
	}
	l.proposal = entry
	signal(l.available)
	return nil
}

// try needs mu.
func (l *Log) try(entry []byte) (State, error) {
	if len(entry) > MaxEntryBytes {
		return nil, fmt.Errorf("entry of %d bytes is over the limit of %d", len(entry), MaxEntryBytes)
	}
	if l.result == nil || !bytes.Equal(entry, l.tried) {
		next, err := l.state.Next(entry)
		if err != nil {
			return nil, err
		}
		l.tried, l.result = entry, next
	}
	return l.result, nil
}

// set needs mu.
func (l *Log) set(state State) {
	l.state, l.proposal, l.tried, l.result = state, nil, nil, nil
}

func (l *Log) current() State {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state
}

// Run takes part in agreement until ctx ends.
func (l *Log) Run(ctx context.Context) error {
	var running *node
	stop := func() {
		running.stop()
		running = nil
	}
	defer stop()
	markChecked := sync.OnceFunc(func() { close(l.checked) })
	joined := false
	waiting, warned, lastHeight := time.Now(), time.Now(), int64(-1)
	var warnedOfPort time.Time
	for {
		seen := l.survey(ctx, !joined)
		behind := seen.height > l.Height()
		// A running reactor closes a small gap by itself, so it gets one survey's time.
		if behind && (running == nil || l.Height() == lastHeight) {
			if err := l.catchUp(ctx, seen, stop); err == nil {
				l.cfg.Logger.Info("caught up from another authority", "height", l.Height())
				behind = seen.height > l.Height()
			} else if ctx.Err() == nil && time.Since(warned) > 10*time.Second {
				warned = time.Now()
				l.cfg.Logger.Warn("behind the other authorities", "height", l.Height(), "theirs", seen.height, "error", err)
			}
		}
		lastHeight = -1
		if behind {
			lastHeight = l.Height()
		} else {
			markChecked()
		}

		wanted := l.attending.Load() > 0 || !joined
		// A liar may be alone in holding the next block, so that one is no reason to stay out.
		if running == nil && wanted && seen.quorate && seen.height <= l.Height()+1 {
			var err error
			running, err = l.startNode()
			switch {
			case errors.Is(err, syscall.EADDRINUSE): // between votes, any outgoing connection may have taken it
				if time.Since(warnedOfPort) > 10*time.Second {
					warnedOfPort = time.Now()
					l.cfg.Logger.Warn("not voting until the peer port is free", "error", err)
				}
			case err != nil:
				return err
			case !joined:
				joined = true
				markChecked()
				close(l.caughtUp)
			}
		} else if !wanted || seen.height > l.Height()+keptBlocks {
			stop()
		}
		if running != nil || !wanted {
			waiting = time.Now()
		}

		pause := max(time.Second, 2*l.cfg.Timeout)
		if !wanted {
			pause = time.Minute
		} else if running == nil {
			pause = min(time.Second, 50*time.Millisecond+time.Since(waiting)/16)
		}
		select {
		case <-time.After(pause):
		case <-l.woken:
			waiting = time.Now()
		case <-running.failed():
			return errors.New("the agreement engine stopped; the log's last error says why")
		case <-ctx.Done():
			return nil
		}
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
