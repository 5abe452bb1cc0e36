package page

import (
	"encoding/binary"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// network publishes signed documents, as authorities would, and has a page on them.
type network struct {
	identities   []*keys.Identity
	authorities  []consensus.Authority
	relays       []consensus.Relay // of the next document
	destinations []string

	current atomic.Pointer[consensus.Document]
	late    time.Duration // the clock, from the current epoch's start
	archive sync.Map      // encoded, by epoch
	reads   atomic.Int64

	mux      *http.ServeMux
	page     *Page
	visitors uint32
}

func (n *network) Current() *consensus.Document { return n.current.Load() }

func (n *network) Now() time.Time {
	if doc := n.Current(); doc != nil {
		return doc.Start.Add(n.late)
	}
	return time.UnixMilli(1.8e12)
}

// newNetwork has relays whose capacity, in Mbit/s, is their place from 1. A third
// are entries and a third exits, and each has half its capacity as a middle.
func newNetwork(relays int, change func(*network, *Config)) *network {
	n, random := &network{mux: http.NewServeMux(), destinations: []string{"inbox.example:7400"}}, rand.NewChaCha8([32]byte{})
	for i := range 4 {
		n.identities = append(n.identities, keys.FromSeed([32]byte{byte(i)}))
		n.authorities = append(n.authorities, consensus.Authority{ID: n.identities[i].ID(), Address: "authority.example:7300"})
	}
	for i := range relays {
		kbit := uint32(1000 * (i + 1))
		r := consensus.Relay{
			Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)}), 9001),
			Side: consensus.Side(i % 3), Tier: uint8(4 * i / relays), CapacityKbit: kbit, MiddleWeight: kbit / 2,
		}
		_, _ = random.Read(r.ID[:])
		if r.Side != consensus.MiddleOnly {
			r.EndWeight = kbit / 2
		}
		n.relays = append(n.relays, r)
	}
	cfg := Config{Network: "example", Authorities: n.authorities, Directory: n, Archive: func(epoch uint64) (directory.Signed, error) {
		n.reads.Add(1)
		if data, found := n.archive.Load(epoch); found {
			return directory.DecodeSigned(data.([]byte))
		}
		return directory.Signed{}, fs.ErrNotExist
	}}
	if change != nil {
		change(n, &cfg)
	}
	n.page = New(cfg)
	n.page.Routes(n.mux)
	return n
}

// publish puts the next epoch in force, signed by all but the absent authorities.
func (n *network) publish(absent ...int) {
	doc := &consensus.Document{
		Epoch: 1, Start: time.UnixMilli(1.8e12), Length: time.Hour, Destinations: n.destinations,
		Relays: slices.Clone(n.relays), TierShares: consensus.TierSharesOf(n.relays),
	}
	if parent := n.Current(); parent != nil {
		doc.Epoch, doc.Start, doc.Parent = parent.Epoch+1, parent.Start.Add(parent.Length), parent.Hash()
	}
	consensus.SortRelays(doc.Relays)
	signatures := map[keys.ID][]byte{}
	for i, identity := range n.identities {
		if !slices.Contains(absent, i) {
			signatures[identity.ID()] = doc.Header().Sign(identity)
		}
	}
	header := testkit.Must(consensus.Assemble(doc.Header(), n.authorities, signatures))
	n.archive.Store(doc.Epoch, directory.Signed{Header: header, Document: doc}.Encode())
	n.current.Store(doc)
}

func (n *network) request(from, target string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, target, nil)
	r.RemoteAddr = from
	n.mux.ServeHTTP(w, r)
	return w
}

// visit comes from a new address each time.
func (n *network) visit(target string) *httptest.ResponseRecorder {
	addr, _ := netip.AddrFromSlice(binary.BigEndian.AppendUint32(nil, atomic.AddUint32(&n.visitors, 1)))
	return n.request(netip.AddrPortFrom(addr, 1).String(), target)
}

// unrationed is visit, for those that make more views than the page allows.
func (n *network) unrationed(tb testing.TB, target string) *httptest.ResponseRecorder {
	n.page.visitors.since = n.page.visitors.since.Add(-time.Second)
	w := n.visit(target)
	if w.Code == http.StatusTooManyRequests || w.Code == http.StatusInternalServerError {
		tb.Fatalf("%s: %d %s", target, w.Code, w.Body)
	}
	return w
}
