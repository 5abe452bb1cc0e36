package netem

import (
	"cmp"
	"math"
	"net/netip"
	"sync"
	"time"

	"lanternpost/internal/transport/udp"
	"lanternpost/lab/netem/bundle"
)

// labelEpoch is the moment at which labels' time was zero. One reading serves for good, so that
// no conversion can swap two datagrams.
var labelEpoch = sync.OnceValue(func() (epoch time.Time) {
	const readings = 8 // of which some may be interrupted
	quickest := time.Duration(math.MaxInt64)
	for range readings {
		before := time.Now()
		now := bundle.Now()
		if took := time.Since(before); took < quickest {
			quickest, epoch = took, before.Add(-now)
		}
	}
	return epoch
})

// viaSwitch labels what a socket sends, and reads the labels of what it receives.
type viaSwitch struct {
	Geography
	started time.Duration // the link's start, in labels' time

	// The writer's.
	labelled []byte
	last     netip.AddrPort
	source   netip.Addr

	received []udp.Datagram // the reader's
}

func newViaSwitch(l *Link) *viaSwitch {
	return &viaSwitch{Geography: l.geography, started: l.started.Sub(labelEpoch())}
}

// label appends a datagram for the switch to a batch. Without a switch it would be sent at time at.
func (v *viaSwitch) label(batch []udp.Datagram, d udp.Datagram, at time.Duration) []udp.Datagram {
	if !d.Addr.Addr().Is4() {
		return batch
	}
	if len(batch) == 0 {
		v.labelled = v.labelled[:0]
	}
	label := bundle.Label{Peer: d.Addr, At: v.started + at}
	if v.Direct {
		d.Data = v.attach(label, d.Data)
		return append(batch, d)
	}
	if v.Listed {
		label.Spare = cmp.Or(v.Delay(d.Addr), v.Nearest)
	}
	// Trains to two peers must not join for having the switch's address in common.
	// So they take turns to name their source address, which is the same either way.
	if d.Train && d.Addr != v.last {
		if v.last = d.Addr; v.source.IsValid() {
			v.source = netip.Addr{}
		} else {
			v.source = v.Switch.Addr()
		}
	}
	return append(batch, udp.Datagram{Addr: v.Switch, Local: v.source, Train: d.Train, Fits: d.Fits, Data: v.attach(label, d.Data)})
}

// attach returns a labelled copy, which lasts until the next batch.
func (v *viaSwitch) attach(label bundle.Label, data []byte) []byte {
	from := len(v.labelled)
	v.labelled = label.Append(append(v.labelled, data...))
	return v.labelled[from:]
}

// room returns a batch that has room for labels.
func (v *viaSwitch) room(n int) []udp.Datagram {
	for len(v.received) < n {
		v.received = append(v.received, udp.Datagram{Data: make([]byte, bundle.MaxLabelled)})
	}
	return v.received[:n]
}

// unlabel returns a datagram that came at a time as it was sent, and when it would have come without a switch.
func (v *viaSwitch) unlabel(d udp.Datagram, came time.Duration) (udp.Datagram, time.Duration) {
	data, label, ok := bundle.CutLabel(d.Data)
	if ok && v.Direct {
		return udp.Datagram{Addr: d.Addr, Data: data}, label.At - v.started
	}
	if !ok || d.Addr.Addr() != v.Switch.Addr() || d.Addr.Port()-v.Switch.Port() >= bundle.Ports {
		return d, came
	}
	return udp.Datagram{Addr: label.Peer, Data: data}, label.At - v.started
}
