// Package consensus defines the document that the authorities publish each
// epoch, its encodings, and the checks that every relay and client makes on it.
package consensus

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost/internal/base/fields"
	"lanternpost/internal/base/keys"
)

// Limits on a document.
const (
	MaxAuthorities  = 10
	MaxTiers        = 4
	MaxRelays       = 30000
	MaxDestinations = 1024
	// MaxWeight bounds capacities and weights, in kbit/s.
	MaxWeight = 100_000_000
	// MaxEncodedSize bounds an encoded document or difference.
	MaxEncodedSize = 8 << 20

	maxDestinationLength = 262
)

// Authority is one signer of the consensus.
type Authority struct {
	ID      keys.ID
	Address string // host:port, HTTP
}

// Side is the end of a circuit that a relay may be. It never changes between
// Entry and Exit.
type Side uint8

// The sides.
const (
	MiddleOnly Side = iota
	Entry
	Exit
)

func (s Side) String() string {
	switch s {
	case Entry:
		return "entry"
	case Exit:
		return "exit"
	default:
		return "middle"
	}
}

// Relay is one relay's line in a document. Weights are in kbit/s.
type Relay struct {
	ID       keys.ID
	OnionKey [32]byte
	Addr     netip.AddrPort
	Addr6    netip.AddrPort // optional
	Family   uint32         // 0 = none
	Subnet   uint32         // of Addr; 0 where the subnet rule is off
	Side     Side
	Tier     uint8 // as a middle; 0 is the slowest

	CapacityKbit uint32
	EndWeight    uint32 // as its Side; 0 if it gets no new circuits there
	MiddleWeight uint32
	// StandInWeight is the weight that it had as an entry before Document.StandInSeed was known.
	StandInWeight uint32

	Features  Features    // what it can do
	Additions fields.List // those of its descriptor's that the authorities pass on
}

// Related reports whether two relays may not share a path.
func (r *Relay) Related(other *Relay) bool {
	return r.ID == other.ID || r.Ties().Shared(other.Ties())
}

// Ties are the groups that a relay is in, of which a path may cross each once. 0 is none.
type Ties struct{ Family, Subnet, Subnet6 uint32 }

// Ties returns the relay's groups. Where the subnet rule is on, it covers both addresses.
func (r *Relay) Ties() Ties {
	t := Ties{Family: r.Family, Subnet: r.Subnet}
	switch {
	case r.Subnet == 0:
	case r.Addr6.IsValid():
		t.Subnet6 = SubnetOf(r.Addr6.Addr())
	case r.Addr.Addr().Is6():
		t.Subnet6 = r.Subnet
	}
	return t
}

// Shared reports whether two relays have a group in common.
func (t Ties) Shared(other Ties) bool {
	return t.Family != 0 && t.Family == other.Family ||
		t.Subnet != 0 && (t.Subnet == other.Subnet || t.Subnet == other.Subnet6) ||
		t.Subnet6 != 0 && (t.Subnet6 == other.Subnet6 || t.Subnet6 == other.Subnet)
}

// Weight returns the relay's weight in a position. MiddleOnly names the middle.
func (r *Relay) Weight(position Side) uint32 {
	switch position {
	case MiddleOnly:
		return r.MiddleWeight
	case r.Side:
		return r.EndWeight
	default:
		return 0
	}
}

// SubnetOf numbers an address's IPv4 /16 or IPv6 /32. It never returns 0.
func SubnetOf(addr netip.Addr) uint32 {
	raw := addr.As16()
	if addr.Unmap().Is4() {
		return 1 + uint32(binary.BigEndian.Uint16(raw[12:]))
	}
	return 1<<31 | binary.BigEndian.Uint32(raw[:])
}

// Document is one epoch's consensus. It must not be changed or copied after
// its first use, and is then safe for concurrent use.
type Document struct {
	Epoch        uint64
	Start        time.Time     // whole milliseconds
	Length       time.Duration // whole milliseconds; the least time until a successor starts
	Parent       Hash          // zero in a network's first document
	Destinations []string      // see Allows
	TierShares   []uint16      // per mille, slowest first; see TierSharesOf
	Relays       []Relay       // by ascending ID
	Prekeys      [][]byte      // the inboxes' short-lived keys, each signed by its inbox; see also ShortPrekeys
	Handovers    []Handover    // the changes of authorities so far, oldest first
	StandInSeed  [32]byte      // see path.StandIns; zero until the authorities have drawn one
	Features     Features      // those that are switched on
	Additions    fields.List   // what later programs have added

	oldVersion byte // 1 or 2 if an earlier release signed it, and otherwise 0

	headerOnce sync.Once
	header     Header
	poolsOnce  sync.Once
	pools      Pools
}

// SortRelays puts relays in a document's order.
func SortRelays(relays []Relay) {
	slices.SortFunc(relays, func(a, b Relay) int { return bytes.Compare(a.ID[:], b.ID[:]) })
}

// Lookup returns the listed relay with this identity, or nil.
func (d *Document) Lookup(id keys.ID) *Relay {
	if i := d.Index(id); i >= 0 {
		return &d.Relays[i]
	}
	return nil
}

// Index returns a relay's place in Relays, or -1.
func (d *Document) Index(id keys.ID) int32 {
	low, high := 0, len(d.Relays)
	for low < high {
		i := (low + high) / 2
		switch order := bytes.Compare(d.Relays[i].ID[:], id[:]); {
		case order == 0:
			return int32(i)
		case order < 0:
			low = i + 1
		default:
			high = i
		}
	}
	return -1
}

// Allows reports whether exits may connect to a host:port. An item of
// Destinations is host:port, where the host may be "*" or a prefix such as
// 192.0.2.0/24, and the port may be "*". Names match in any letter case.
func (d *Document) Allows(destination string) bool {
	host, port, err := net.SplitHostPort(destination)
	if err != nil || host == "" {
		return false
	}
	return slices.ContainsFunc(d.Destinations, func(allowed string) bool {
		allowedHost, allowedPort, err := net.SplitHostPort(allowed)
		return err == nil && (allowedPort == "*" || allowedPort == port) && hostMatches(allowedHost, host)
	})
}

func hostMatches(pattern, host string) bool {
	if pattern == "*" {
		return true
	}
	addr, err := netip.ParseAddr(host)
	if err != nil {
		return !strings.Contains(host, "/") && strings.EqualFold(strings.TrimSuffix(pattern, "."), strings.TrimSuffix(host, "."))
	}
	if prefix, err := netip.ParsePrefix(pattern); err == nil {
		return prefix.Contains(addr.Unmap())
	}
	allowed, err := netip.ParseAddr(pattern)
	return err == nil && allowed.Unmap() == addr.Unmap()
}
