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
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
)

const (
	// MaxEntryBytes bounds one entry.
	MaxEntryBytes = 48 << 20
	// keptBlocks is how many blocks and checkpoints stay in memory.
	keptBlocks = 4
)

// ErrUnconfirmed is for Config.Witnesses to return while too few of them have spoken.
var ErrUnconfirmed = errors.New("it cannot tell yet whether its disk is current")

var errIsolated = errors.New("at the last vote no other authority was connected to it; check the peer ports, in both directions")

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
	Peers    []Peer // those who should be the members
	// Locate returns a member in force that is not among Peers. An address is empty if it is not known.
	Locate func(keys.ID) Peer
	Listen string
	Dir    string

	Genesis State
	Decode  func([]byte) (State, error)
	// Precedes reports whether other may be what an earlier release made of own. It is asked only after ErrEarlierRules.
	Precedes func(own, other State) bool
	// OnCommit hears of each new state, in order. After a catch-up it skips some.
	OnCommit func(State)
	// Witnesses returns nil if those outside the members who follow the log have seen nothing
	// newer than this member's state. Any error but ErrUnconfirmed says that they have.
	Witnesses func() error

	// Clock is the local clock.
	Clock func() time.Time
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
	kept      atomic.Pointer[[]*checkpoint]      // oldest first
	machine   atomic.Pointer[cmtconsensus.State] // the reactor's, even after it has stopped
	clock     atomic.Pointer[clockSetting]
	trouble   atomic.Pointer[error]
	behind    atomic.Pointer[error]
	seen      atomic.Pointer[survey] // Run's last
	signed    signedRecord
	isolated  atomic.Bool // the others have agreed without it, and its reactor has had no peer since

	signedTwice sync.Map // of keys.ID
	met         sync.Map // of the p2p.ID that have connected to a reactor since the start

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
	l.trouble.Store(new(error))
	l.behind.Store(new(error))
	l.seen.Store(new(survey))
	l.setClock(0)
	if err := config.MakeDir(cfg.Dir); err != nil {
		return nil, err
	}
	signer, err := l.signer()
	if err != nil {
		return nil, err
	}
	l.signed.add(signer.onDisk())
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
		return nil, fmt.Errorf("%s: %w; remove that file alone, and the authority catches up from the others", l.checkpointPath(), err)
	}
	return l, nil
}

func (l *Log) checkpointPath() string { return filepath.Join(l.cfg.Dir, "checkpoint.json") }

// Checked closes once the other members have been asked, and none that answered is ahead of this one.
func (l *Log) Checked() <-chan struct{} { return l.checked }

// CaughtUp closes once a quorum has answered, and this member's state is known to be the newest.
func (l *Log) CaughtUp() <-chan struct{} { return l.caughtUp }

// Trouble returns what keeps this member from voting, other than a missing quorum.
func (l *Log) Trouble() error {
	if err := *l.trouble.Load(); err != nil || !l.isolated.Load() {
		return err
	}
	return errIsolated
}

// Behind returns why this member has failed to catch up with others that are ahead, if it has.
func (l *Log) Behind() error { return *l.behind.Load() }

func (l *Log) voting() bool {
	select {
	case <-l.caughtUp:
		return l.Trouble() == nil
	default:
		return false
	}
}

// newest returns nil before the first block.
func (l *Log) newest() *checkpoint {
	if kept := *l.kept.Load(); len(kept) > 0 {
		return kept[len(kept)-1]
	}
	return nil
}

// Height returns how many blocks have been agreed.
func (l *Log) Height() int64 {
	if newest := l.newest(); newest != nil {
		return newest.block.Height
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
	select {
	case <-l.available: // which spoke of the proposal that is gone
	default:
	}
}

func (l *Log) current() State {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
