package messages

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"lanternpost"
	"lanternpost/lab/journal"
)

// Config describes a client host.
type Config struct {
	Index   int
	Streams []Stream
	Journal journal.Log
	// Disk is the folder in which streams are kept from life to life, or empty.
	Disk string
	// Synced makes what is kept outlast a power cut too, which would otherwise bring back an old copy.
	Synced bool
	// Lag holds back what is kept, so that a restart sends again much that the inbox has.
	Lag time.Duration
	// Turnover is the mean time after which a stream moves to a new circuit, or 0.
	Turnover time.Duration
	// Public adds the system's own names for streams, and digests of the content, to the journal.
	Public bool

	Zero   func() time.Time // may wait until it is known
	Client func(user string) (*lanternpost.Client, error)
	Inbox  func(host int) (name, address string)
	// Route gives the hosts of a stream's entry and exit, and the round trip of its distance alone.
	Route func(Stream) (ends [2]uint16, floor time.Duration)
	// Done is called once nothing is left unanswered.
	Done   func()
	Logger *slog.Logger
	// IsOver, if set, can end the schedule early.
	IsOver func() bool
}

// Host is the senders of one client host.
type Host struct {
	Config
	disk *disk

	mu     sync.Mutex
	ledger *Ledger
	lives  []int // by stream: the latest
}

// Open takes up where the host's journal and disk left off.
func Open(cfg Config) (h *Host, err error) {
	h = &Host{Config: cfg, ledger: NewLedger(cfg.Streams), lives: make([]int, len(cfg.Streams))}
	h.Done = sync.OnceFunc(cfg.Done)
	if err := cfg.Journal.Past(h.apply); err != nil {
		return nil, err
	}
	if h.ledger.Unanswered == 0 {
		h.Done()
	}
	h.disk, err = openDisk(cfg.Disk, cfg.Synced)
	return h, err
}

func (h *Host) apply(e journal.Event) {
	h.ledger.Apply(e)
	if _, stream, life := e.Tag.Stream.Parts(); e.Kind == journal.Opened && stream < len(h.lives) {
		h.lives[stream] = max(h.lives[stream], life)
	}
}

// Note adds an event to the journal.
func (h *Host) Note(e journal.Event) {
	if e.Time.IsZero() {
		e.Time = time.Now()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.Journal.Add(e)
	h.apply(e)
	if h.ledger.Unanswered == 0 {
		h.Done()
	}
}

// Inspect calls look with the journal so far, folded.
func (h *Host) Inspect(look func(*Ledger)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	look(h.ledger)
}

// Play plays one stream until ctx ends, or the run itself cannot go on. It calls opened once the inbox has answered, or at once if the stream is cold.
func (h *Host) Play(ctx context.Context, index int, opened func()) error {
	s := &sender{Host: h, index: index, schedule: h.Streams[index]}
	ctx, s.fail = context.WithCancelCause(ctx)
	s.fail(s.run(ctx, sync.OnceFunc(opened)))
	return context.Cause(ctx)
}

func (h *Host) isOver() bool { return h.IsOver != nil && h.IsOver() }
