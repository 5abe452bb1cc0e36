package directory

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// serving returns the address of an authority that holds one epoch.
func (d *dynasty) serving(t *testing.T, epoch uint64, clock func() time.Time) string {
	tracker, mux := d.tracker(epoch, epoch, ""), http.NewServeMux()
	tracker.cfg.Clock = clock
	testkit.Must(0, tracker.apply([]item{d.item(d.docs[epoch], epoch)}, fetched))
	tracker.Routes(mux, keys.Generate())
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func silence(t *testing.T) (net.Conn, error) {
	near, far := net.Pipe()
	t.Cleanup(func() { far.Close() })
	return near, nil
}

func TestAnAuthorityThatIsBehindIsNotTheOnlyOneAsked(t *testing.T) {
	t.Parallel()
	d := newDynasty(6)
	clock := func() time.Time { return end(d.docs[6]).Add(-time.Second) }
	behind, current := d.serving(t, 5, clock), d.serving(t, 6, clock)
	var dialled atomic.Int32
	_, doc, err := Ask(testkit.Context(t), TrackerConfig{
		Authorities: d.authorities(5), Epoch: 5, Clock: clock,
		Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			address := current
			if dialled.Add(1) <= 2 {
				address = behind
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	})
	if err != nil {
		t.Fatal(err)
	} else if doc.Epoch != 6 {
		t.Errorf("it took epoch %d", doc.Epoch)
	}
}

// An old file's entries may all be gone, and so may the authorities that happen to be asked first.
func TestSilentEntriesDoNotHideTheLastAuthority(t *testing.T) {
	t.Parallel()
	d := newDynasty(6)
	clock := func() time.Time { return d.docs[6].Start }
	current := d.serving(t, 6, clock)
	var entries []consensus.Relay
	for i := range byte(othersTried) {
		entries = append(entries, consensus.Relay{ID: keys.ID{i + 1}})
	}
	ctx, cancel := context.WithTimeout(testkit.Context(t), 30*time.Second) // as network-file waits
	defer cancel()
	var dialled atomic.Int32
	_, _, err := Ask(ctx, TrackerConfig{
		Authorities: d.authorities(6), Epoch: 6, Entries: entries, Clock: clock,
		Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			if dialled.Add(1) <= 3 {
				return silence(t)
			}
			return new(net.Dialer).DialContext(ctx, network, current)
		},
		LastResort: func(context.Context, *Tracker, *consensus.Relay) (net.Conn, error) { return silence(t) },
	})
	if err != nil {
		t.Error(err)
	}
}

// Entries serve the consensus in force, so a source with the incoming authorities could not start.
func TestNoNetworkFileNamesAuthoritiesTooEarly(t *testing.T) {
	t.Parallel()
	d := newDynasty(1)
	d.docs[1].Relays[ownEntry[0]].EndWeight = 1000
	d.docs[1].TierShares = consensus.TierSharesOf(d.docs[1].Relays)
	incoming := append(d.authorities(1)[:1], newDynasty(1).authorities(1)[1:]...)
	roster := consensus.RosterOf(2, incoming)
	next := document(d.docs[1], end(d.docs[1]))
	next.Handovers = []consensus.Handover{testkit.Must(consensus.HandOver(roster, d.authorities(1), d.signatures(1, roster.Sign)))}
	tracker := d.tracker(1, 1, "")
	testkit.Must(0, tracker.apply([]item{d.item(d.docs[1], 1)}, fetched))
	if _, err := tracker.networkFile(); err != nil {
		t.Fatal(err)
	}
	testkit.Must(0, tracker.apply([]item{d.item(next, 1)}, fetched))
	if file, err := tracker.networkFile(); err == nil {
		source := testkit.Must(NewTracker(TrackerConfig{Authorities: file.Authorities, Epoch: file.Epoch, Clock: tracker.cfg.Clock}))
		if err := source.apply([]item{d.item(d.docs[1], 1)}, fetched); err != nil {
			t.Errorf("a new source is told: %v", err)
		}
	}
}
