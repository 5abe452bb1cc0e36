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
	// Delay returns the one-way delay to a listed address, and 0 for any other. Without it there is none.
	Delay func(netip.AddrPort) time.Duration
	// Listed says that peers find this host's own address in their Delay.
	Listed bool
	Trunk  *Trunk // or nil
	// Switch, if set, takes all the host's datagrams. Its peers must then have switches too.
	Switch netip.AddrPort
	// Direct says that all the host's peers are emulated on this machine. It then labels datagrams as for a switch,
	// and hands them over itself. So it needs no timer, which a nap would make late.
	Direct bool
	// Nearest is the least delay to any peer.
	Nearest time.Duration
}

// Link is one host's access link, shared by every socket that it wraps. An idle
// link runs no timer.
type Link struct {
	Duplex
	geography Geography
	started   time.Time
	settings  atomic.Pointer[Settings]
	datagrams atomic.Int64
	dwells    dwellMeter
}

// NewLink returns a link under the given conditions.
func NewLink(s Settings, g Geography) *Link {
	if g.Delay == nil {
		g.Delay = func(netip.AddrPort) time.Duration { return 0 }
	}
	l := &Link{Duplex: *newDuplex(s.Mbit, 0), geography: g, started: time.Now()}
	l.Set(s)
	return l
}

// Set changes the conditions for what is sent and received from now on.
func (l *Link) Set(s Settings) {
	set := func(line *Line, cut bool) {
		line.Change(func(c *Conditions) {
			c.Mbit, c.LossPercent, c.ReorderPercent, c.Cut = s.Mbit, s.LossPercent, s.ReorderPercent, cut
		})
	}
	set(l.Up, s.CutOut)
	set(l.Down, s.CutIn)
	l.settings.Store(&s)
}

// TakeDatagrams returns how many datagrams the host has written since its last call, lost ones included.
func (l *Link) TakeDatagrams() int64 { return l.datagrams.Swap(0) }

func (l *Link) now() time.Duration { return time.Since(l.started) }
