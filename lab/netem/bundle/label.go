// Package bundle carries the datagrams of emulated hosts between machines, many in one packet.
//
// Each machine runs a Switch. A host gives it every datagram at once, through the kernel, with a
// Label in place of the wait. The switch gathers what is bound for one machine until the first of
// it is nearly due. The switch there hands the datagrams out as they were sent, singly or in their
// trains, and each host's own emulator holds them for the rest of their delay.
package bundle

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"
)

const (
	// Ports is how many a switch takes. Hosts send to the first, and the others take bundles and hand them out.
	Ports = 3

	// LabelSize is what a label adds to a datagram.
	LabelSize = 16
	// MaxLabelled is the longest datagram of a 1,500-byte IPv4 packet, with its label.
	MaxLabelled = 1472 + LabelSize

	spareUnit = 100 * time.Microsecond
)

// Label ends each datagram between a host and its switch.
type Label struct {
	// Peer is the IPv4 destination on the way to a switch, and the source on the way from one.
	Peer netip.AddrPort
	// At is when the datagram would reach the receiver's socket without switches, by Now.
	At time.Duration
	// Spare is a time for which the receiver is sure to hold it after that.
	Spare time.Duration
}

// Append adds the label to a datagram.
func (l Label) Append(datagram []byte) []byte {
	addr := l.Peer.Addr().As4()
	datagram = binary.BigEndian.AppendUint16(append(datagram, addr[:]...), l.Peer.Port())
	datagram = binary.BigEndian.AppendUint64(datagram, uint64(l.At))
	return binary.BigEndian.AppendUint16(datagram, uint16(min(l.Spare/spareUnit, math.MaxUint16)))
}

// CutLabel is the inverse of Append. It refuses what is too short or too long.
func CutLabel(labelled []byte) (datagram []byte, l Label, ok bool) {
	if len(labelled) < LabelSize || len(labelled) > MaxLabelled {
		return nil, l, false
	}
	datagram, l = cutLabel(labelled)
	return datagram, l, true
}

func cutLabel(labelled []byte) ([]byte, Label) {
	datagram, text := labelled[:len(labelled)-LabelSize], labelled[len(labelled)-LabelSize:]
	return datagram, Label{
		Peer:  netip.AddrPortFrom(netip.AddrFrom4([4]byte(text)), binary.BigEndian.Uint16(text[4:])),
		At:    time.Duration(binary.BigEndian.Uint64(text[6:])),
		Spare: time.Duration(binary.BigEndian.Uint16(text[14:])) * spareUnit,
	}
}

func (l Label) due() time.Duration { return l.At + l.Spare }
