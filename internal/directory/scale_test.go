package directory

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/testkit"
)

// fullSize is seven authorities, and a chain of consensuses of 6,000 relays in which every number changes each epoch.
type fullSize struct {
	signers     []*keys.Identity
	authorities []consensus.Authority
	source      *Tracker
	doc         *consensus.Document
}

func newFullSize() *fullSize {
	n := &fullSize{doc: &consensus.Document{Epoch: 1, Start: time.Now().Add(-24 * time.Hour).Truncate(time.Millisecond), Length: time.Minute}}
	for range 7 {
		signer := keys.Generate()
		n.signers, n.authorities = append(n.signers, signer), append(n.authorities, consensus.Authority{ID: signer.ID()})
	}
	for i := range 6000 {
		r := consensus.Relay{
			ID: keys.Generate().ID(), OnionKey: [32]byte(testkit.Random(32)), Side: consensus.Side(i % 3), Tier: uint8(i % consensus.MaxTiers),
			Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte(testkit.Random(4))), 443), CapacityKbit: 1000 << (i % 10),
		}
		r.MiddleWeight, r.EndWeight = r.CapacityKbit/2, r.CapacityKbit/2*uint32(min(r.Side, 1))
		n.doc.Relays = append(n.doc.Relays, r)
	}
	consensus.SortRelays(n.doc.Relays)
	n.source = testkit.Must(NewTracker(TrackerConfig{Authorities: n.authorities}))
	n.publish()
	return n
}

func (n *fullSize) publish() {
	n.doc.TierShares = consensus.TierSharesOf(n.doc.Relays)
	signatures := map[keys.ID][]byte{}
	for _, signer := range n.signers {
		signatures[signer.ID()] = n.doc.Header().Sign(signer)
	}
	testkit.Must(0, n.source.Offer(Signed{testkit.Must(consensus.Assemble(n.doc.Header(), n.authorities, signatures)), n.doc}))
}

func (n *fullSize) advance() {
	old, random := n.doc, rand.New(rand.NewPCG(n.doc.Epoch, 0))
	n.doc = &consensus.Document{Epoch: old.Epoch + 1, Start: end(old), Length: old.Length, Parent: old.Hash(), Relays: slices.Clone(old.Relays)}
	for i := range n.doc.Relays {
		r, factor := &n.doc.Relays[i], 0.95+0.1*random.Float64()
		for _, number := range []*uint32{&r.CapacityKbit, &r.EndWeight, &r.MiddleWeight} {
			*number = uint32(float64(*number) * factor)
		}
	}
	n.publish()
}

// update returns what takes a follower to the newest epoch.
func (n *fullSize) update(t *Tracker) []byte {
	return bytes.Join(n.source.answer(context.Background(), t.view.Load().newestEpoch(), 0, false), nil)
}

func take(t *Tracker, data []byte) {
	testkit.Must(0, t.apply(testkit.Must(decodeUpdate(data)).items, fetched))
}

func BenchmarkFullSize(b *testing.B) {
	n := newFullSize()
	follow := func(dir string) *Tracker {
		t := testkit.Must(NewTracker(TrackerConfig{Authorities: n.authorities, StateDir: dir}))
		take(t, n.update(t))
		return t
	}
	// each times work on the update of a new epoch, and leaves out before.
	each := func(name string, before, work func(*Tracker, []byte)) {
		b.Run(name, func(b *testing.B) {
			t, size := follow(b.TempDir()), 0
			for b.Loop() {
				b.StopTimer()
				n.advance()
				data := n.update(t)
				before(t, data)
				size = len(data)
				b.StartTimer()
				work(t, data)
			}
			b.ReportMetric(float64(size), "bytes")
		})
	}
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			follow("")
		}
		b.ReportMetric(float64(len(n.source.view.Load().current.whole())), "bytes")
	})
	each("epoch", func(*Tracker, []byte) {}, take)
	each("save", take, func(t *Tracker, _ []byte) { (&follower{Tracker: t}).save(context.Background()) })
	each("first link", take, func(t *Tracker, _ []byte) { t.LookupLinkKey([32]byte{9}) })
	each("first path", take, func(t *Tracker, _ []byte) { testkit.Must(path.Seed{}.Path(t.Current(), t.Current().Relays[0])) })
	b.Run("path", func(b *testing.B) {
		for seed := (path.Seed{}); b.Loop(); seed = seed.Next() {
			testkit.Must(seed.Path(n.doc, n.doc.Relays[0]))
		}
	})
	b.Run("serve", func(b *testing.B) {
		routes := http.NewServeMux()
		n.source.Routes(routes, n.signers[0])
		server := httptest.NewServer(routes)
		defer server.Close()
		n.advance()
		from := authoritySource{n.source, server.Listener.Addr().String()}
		for b.Loop() {
			testkit.Must(download(b.Context(), from, query{have: n.doc.Epoch - 1, patience: time.Minute}))
		}
	})
}

func TestEveryRelayIsFoundByItsLinkKey(t *testing.T) {
	n := newFullSize()
	for _, r := range n.doc.Relays {
		if found := n.source.LookupLinkKey(testkit.Must(r.ID.LinkKey())); found == nil || *found != r {
			t.Fatalf("found %v for %v", found, r.ID)
		}
	}
	for _, stranger := range [][32]byte{{}, {1}, testkit.Must(keys.Generate().ID().LinkKey())} {
		if found := n.source.LookupLinkKey(stranger); found != nil {
			t.Errorf("found %v for %x", found.ID, stranger)
		}
	}
}
