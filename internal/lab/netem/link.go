package netem

import (
	"net/netip"
	"sync/atomic"
	"time"
)

// Settings are a link's conditions. Each applies both ways.
type Settings struct {
	Mbit           float64 `json:"mbit"`
	LossPercent    float64 `json:"loss_percent,omitempty"`
	ReorderPercent float64 `json:"reorder_percent,omitempty"`
	TrunkMbit      float64 `json:"trunk_mbit,omitempty"` // 0 is no limit
	CutIn          bool    `json:"cut_in,omitempty"`
	CutOut         bool    `json:"cut_out,omitempty"`
}

// Geography places a host among its peers. Every trip is delayed once: by the receiver
// if the sender's address is listed, and otherwise by the sender.
type Geography struct {
	// Delay returns the one-way delay to a listed address, and 0 for any other.
	Delay func(netip.AddrPort) time.Duration
	// Listed says that peers find this host's own address in their Delay.
	Listed bool
	Trunk  *Trunk // or nil
}

// Link is one host's access link, shared by every socket that it wraps. An idle
// link runs no timer.
type Link struct {
	geography Geography
	started   time.Time
	up, down  *Line
	settings  atomic.Pointer[Settings]
	datagrams atomic.Int64
}

// NewLink returns a link under the given conditions.
func NewLink(s Settings, g Geography) *Link {
	l := &Link{geography: g, started: time.Now(), up: NewLine(s.Mbit, 0), down: NewLine(s.Mbit, 0)}
	l.Set(s)
	return l
}

// Set changes the conditions for what is sent and received from now on.
func (l *Link) Set(s Settings) {
	for line, cut := range map[*Line]bool{l.up: s.CutOut, l.down: s.CutIn} {
		line.SetRate(s.Mbit)
		line.SetLoss(s.LossPercent)
		line.SetCut(cut)
	}
	l.settings.Store(&s)
}

// TakeUsage returns the counts since its last call.
func (l *Link) TakeUsage() Usage { return Usage{l.up.TakeCounters(), l.down.TakeCounters()} }

// TakeDatagrams returns how many datagrams the host has written since its last call, lost ones included.
func (l *Link) TakeDatagrams() int64 { return l.datagrams.Swap(0) }

func (l *Link) now() time.Duration { return time.Since(l.started) }
