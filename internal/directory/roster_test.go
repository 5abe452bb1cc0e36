package directory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// dynasty is four authorities, of which one is replaced in each epoch.
type dynasty struct {
	identities []*keys.Identity // those from index i on sign epoch i+1
	docs       []*consensus.Document
}

func (d *dynasty) authorities(epoch uint64) (list []consensus.Authority) {
	for i, identity := range d.identities[epoch-1 : epoch+3] {
		list = append(list, consensus.Authority{ID: identity.ID(), Address: fmt.Sprint("authority:", int(epoch)+i)})
	}
	return list
}

func (d *dynasty) signatures(epoch uint64, sign func(*keys.Identity) []byte) map[keys.ID][]byte {
	signatures := map[keys.ID][]byte{}
	for _, identity := range d.identities[epoch-1 : epoch+3] {
		signatures[identity.ID()] = sign(identity)
	}
	return signatures
}

// item returns doc, signed by the authorities of some epoch.
func (d *dynasty) item(doc *consensus.Document, signers uint64) item {
	header := testkit.Must(consensus.Assemble(doc.Header(), d.authorities(signers), d.signatures(signers, doc.Header().Sign)))
	return item{header.Encode(), false, doc.Encode()}
}

func newDynasty(epochs uint64) *dynasty {
	d := &dynasty{docs: []*consensus.Document{nil, document(nil, time.UnixMilli(1e12))}}
	for range epochs + 3 {
		d.identities = append(d.identities, keys.Generate())
	}
	for e := uint64(2); e <= epochs; e++ {
		parent, next := d.docs[e-1], consensus.RosterOf(e, d.authorities(e))
		doc := document(parent, end(parent))
		doc.Handovers = append(slices.Clone(parent.Handovers), testkit.Must(consensus.HandOver(next, d.authorities(e-1), d.signatures(e-1, next.Sign))))
		d.docs = append(d.docs, doc)
	}
	return d
}

// tracker has the network file of one epoch, and a clock in another.
func (d *dynasty) tracker(file, now uint64, stateDir string) *Tracker {
	return testkit.Must(NewTracker(TrackerConfig{
		Authorities: d.authorities(file), Epoch: file, StateDir: stateDir, Clock: func() time.Time { return d.docs[now].Start },
	}))
}

func TestTheShippedNetworkFileFollowsEveryChangeOfAuthorities(t *testing.T) {
	const last = 40
	d, dir := newDynasty(last), t.TempDir()
	running, fresh := d.tracker(1, 1, ""), d.tracker(1, last, dir)
	testkit.Must(0, running.apply([]item{d.item(d.docs[1], 1)}, fetched))
	for e := uint64(2); e <= last; e++ {
		next := d.item(d.docs[e], e)
		next.isDifference, next.body = true, consensus.Diff(d.docs[e-1], d.docs[e])
		if err := running.apply([]item{next}, fetched); err != nil || len(next.body) > 800 {
			t.Fatalf("epoch %d took %d bytes: %v", e, len(next.body), err)
		}
	}
	testkit.Must(0, fresh.apply([]item{d.item(d.docs[last], last)}, fetched))
	(&follower{Tracker: fresh}).save(t.Context())
	for name, tracker := range map[string]*Tracker{"running": running, "fresh": fresh, "restarted": d.tracker(1, last, dir)} {
		if tracker.view.Load().newestEpoch() != last || !slices.Equal(tracker.Authorities(), d.authorities(last)) {
			t.Errorf("the %s tracker is at epoch %d, with %v", name, tracker.view.Load().newestEpoch(), tracker.Authorities())
		}
	}
}

func TestRetiredKeysAndBrokenChainsLeadNowhere(t *testing.T) {
	d := newDynasty(8)
	with := func(handovers ...consensus.Handover) *consensus.Document {
		doc := document(d.docs[7], end(d.docs[7]))
		doc.Handovers = handovers
		return doc
	}
	chain, followed := d.docs[8].Handovers, d.tracker(1, 7, "")
	testkit.Must(0, followed.apply([]item{d.item(d.docs[7], 7)}, fetched))
	usurper := consensus.RosterOf(2, d.authorities(8))
	selfSigned := testkit.Must(consensus.HandOver(usurper, d.authorities(8), d.signatures(8, usurper.Sign)))
	// The authorities of epoch 4 signed this, and share a quorum with those of epoch 5.
	toFifth := chain[3]
	for name, test := range map[string]struct {
		tracker *Tracker
		item    item
	}{
		"a missing link":        {d.tracker(1, 8, ""), d.item(with(slices.Concat(chain[:2], chain[5:])...), 8)},
		"a self-signed roster":  {d.tracker(1, 8, ""), d.item(with(selfSigned), 8)},
		"the file's old keys":   {followed, d.item(with(), 1)},
		"a way back from there": {d.tracker(5, 8, ""), d.item(with(toFifth, d.backwards(4, 2)), 2)},
	} {
		before := test.tracker.Authorities()
		if err := test.tracker.apply([]item{test.item}, fetched); !errors.Is(err, consensus.ErrUnsigned) || !slices.Equal(before, test.tracker.Authorities()) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

// backwards returns a handover that the authorities of one epoch signed to those of an earlier one.
func (d *dynasty) backwards(from, to uint64) consensus.Handover {
	roster := consensus.RosterOf(to, d.authorities(to))
	return testkit.Must(consensus.HandOver(roster, d.authorities(from), d.signatures(from, roster.Sign)))
}

func TestANetworkFilesAddressHoldsUntilTheAuthorityMoves(t *testing.T) {
	d := newDynasty(1)
	roster := consensus.RosterOf(2, d.authorities(1))
	roster.Members[0].Address, roster.Members[1].Address, roster.Members[1].Moved = "private:1", "moved:1", 2
	doc := document(d.docs[1], end(d.docs[1]))
	doc.Handovers = []consensus.Handover{{Roster: roster}}
	tracker := d.tracker(1, 1, "")
	testkit.Must(0, tracker.apply([]item{d.item(d.docs[1], 1), d.item(doc, 1)}, fetched))
	if got := tracker.Authorities(); got[0].Address != "authority:1" || got[1].Address != "moved:1" {
		t.Errorf("it asks %v", got)
	}
}

func TestAdditionsAreSkippedAndStillSigned(t *testing.T) {
	d := newDynasty(1)
	later := document(d.docs[1], end(d.docs[1]))
	later.Features, later.Additions = 1<<20, later.Additions.With(200, "new")
	later.Relays[3].Features, later.Relays[3].Additions = 1<<31, later.Additions.With(9, "more")
	difference := d.item(later, 1)
	difference.isDifference, difference.body = true, consensus.Diff(d.docs[1], later)
	unknown := item{body: []byte("of a later kind")}.encode()
	unknown[2] = 77
	data := bytes.Join(encodeUpdate(time.Now(), [][]byte{unknown, d.item(d.docs[1], 1).encode(), unknown, difference.encode(), unknown}), nil)
	tracker := d.tracker(1, 1, "")
	testkit.Must(0, tracker.apply(testkit.Must(decodeUpdate(data)).items, fetched))
	if !bytes.Equal(tracker.view.Load().newest().Document.Encode(), later.Encode()) {
		t.Error("it would not hand on the document that it was given")
	}
	for _, addition := range []string{"new", "more"} {
		forged := d.item(later, 1)
		forged.body = bytes.Replace(forged.body, []byte(addition), bytes.ToUpper([]byte(addition)), 1)
		if err := d.tracker(1, 1, "").apply([]item{forged}, offered); !errors.Is(err, consensus.ErrUnsigned) {
			t.Errorf("changing %q gave %v", addition, err)
		}
	}

	descriptor, identity := sampleDescriptor()
	descriptor.Features, descriptor.Additions = 1<<31, descriptor.Additions.With(1, string(make([]byte, consensus.MaxRelayAdditions-2)))
	signed := descriptor.Sign(identity)
	if got, err := OpenDescriptor(signed); err != nil || got != descriptor || len(signed) > MaxDescriptorBytes {
		t.Errorf("a descriptor of %d bytes gave %+v, %v", len(signed), got, err)
	}
}

func TestARelayWhoseAuthoritiesAreAllGoneAsksAnEntry(t *testing.T) {
	d := newDynasty(6)
	entry := d.tracker(6, 6, "")
	testkit.Must(0, entry.apply([]item{d.item(d.docs[6], 6)}, fetched))
	relay, _, err := Ask(testkit.Context(t), TrackerConfig{
		Authorities: d.authorities(1), Entries: []consensus.Relay{{ID: ownEntry}}, Clock: entry.cfg.Clock,
		Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("gone") },
		LastResort: func(context.Context, *Tracker, *consensus.Relay) (net.Conn, error) {
			near, far := net.Pipe()
			go entry.ServeMirror(far)
			return near, nil
		},
	})
	if err != nil || !slices.Equal(relay.Authorities(), d.authorities(6)) {
		t.Errorf("it follows %v: %v", relay.Authorities(), err)
	}
}
