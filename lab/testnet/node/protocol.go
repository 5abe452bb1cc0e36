package node

import (
	"log/slog"
	"net/netip"
	"time"

	"lanternpost/internal/relay"
	"lanternpost/lab/netem"
	"lanternpost/lab/netem/bundle"
	"lanternpost/lab/scenario"
	"lanternpost/lab/tally"
	"lanternpost/lab/testnet/report"
)

// NoticeFD is the descriptor on which a node writes a Notice a line.
const NoticeFD = 3

// Spec is the first line of a node's standard input. Each later line is an Order,
// and the end of the input ends the node.
type Spec struct {
	// Switch, if set, makes the process its machine's switch, and nothing else here counts.
	Switch *bundle.Config `json:",omitempty"`

	Index    int
	Host     scenario.Host
	Addr     netip.AddrPort
	Disk     string // the folder that layout wrote
	Atlas    string // a file
	Link     netem.Settings
	Zero     time.Time `json:",omitzero"`
	LogLevel slog.Level
	// Profiles, if set, is a folder for CPU and heap profiles.
	Profiles string

	// Plan is the plan's folder if the node is to play traffic, and empty for a plain inbox.
	Plan    string
	Journal string
	// OpenBy, if set, is when the warm streams must be open, whatever time the plan gives them.
	OpenBy time.Time `json:",omitzero"`
	// Durable has users save their streams, since the process will be killed.
	Durable bool
	// KeepAll stops the service from deleting what it has read.
	KeepAll bool
	// DisksLost counts the host's lost disks. After each, the service reads all again.
	DisksLost uint64
	// SparePeriod, if set, makes weights follow the capacity that was spare over such a period.
	SparePeriod time.Duration
	// These are the plan's.
	Lanes                          int
	LargeSegments, BelieveFounders bool
	// Watched has a client host put its waits in each Sample.
	Watched bool
}

// Order is one of the things that a node can be told.
type Order struct {
	Link *netem.Settings `json:",omitempty"`
	Zero time.Time       `json:",omitzero"`
	// Sample asks for a Sample, and names the period that it closes.
	Sample *Period `json:",omitempty"`
	// Finish tells a service to read what is left.
	Finish bool `json:",omitempty"`
}

// Period is an epoch's part of the time from zero to the last send, or one of those below.
type Period int64

// The periods before and after the traffic.
const (
	WarmingUp Period = -1
	Draining  Period = -2
)

// Notice is one of the things that a node can say.
type Notice struct {
	Unopened int           `json:",omitempty"` // how many warm streams a client host still waits for
	Ready    bool          `json:",omitempty"` // a client host's warm streams are open, or a switch listens
	Done     bool          `json:",omitempty"` // a client host awaits nothing more, or a service has finished
	Sample   *Sample       `json:",omitempty"`
	Drill    *report.Drill `json:",omitempty"` // an authority has held one
}

// Sample is what a node used since its last one.
type Sample struct {
	Period Period
	Length time.Duration
	Waits  *Waits `json:",omitempty"`
	Usage  netem.Usage
	Dwells netem.Dwells `json:",omitzero"`
	// Commits is how long a service waited for each reply to be saved.
	Commits tally.Tally `json:",omitzero"`
	// Datagrams is how many the node wrote, and Resent how many of those a relay had sent before.
	Datagrams, Resent int64
	CPU               time.Duration
	PeakRSS           int64
	Relay             *relay.Stats  `json:",omitempty"` // since the process started
	Switch            *bundle.Stats `json:",omitempty"`
}
