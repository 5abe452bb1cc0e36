package directory

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// mirroring returns a last resort that serves one epoch, and counts its callers.
func (d *dynasty) mirroring(epoch uint64, clock func() time.Time, asked *atomic.Int32) EntryDialer {
	entry := d.tracker(epoch, epoch, "")
	testkit.Must(0, entry.apply([]item{d.item(d.docs[epoch], epoch)}, fetched))
	entry.cfg.Clock = clock
	return func(context.Context, *Tracker, *consensus.Relay) (net.Conn, error) {
		asked.Add(1)
		near, far := net.Pipe()
		go entry.ServeMirror(far)
		return near, nil
	}
}

func TestALateConsensusIsRenewedFromEntriesTwiceAnEpochAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, began, asked := newDynasty(2), time.Now(), new(atomic.Int32)
		length, clock := d.docs[1].Length, func() time.Time { return d.docs[1].Start.Add(time.Since(began)) }
		tracker := testkit.Must(NewTracker(TrackerConfig{
			Authorities: d.authorities(1), Entries: []consensus.Relay{{ID: ownEntry}}, Clock: clock, LastResort: d.mirroring(2, clock, asked),
			Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("moved") },
		}))
		testkit.Must(0, tracker.apply([]item{d.item(d.docs[1], 1)}, fetched))
		go func() { _ = tracker.Run(t.Context()) }()
		if time.Sleep(length); asked.Load() > 0 {
			t.Error("it asked an entry while its consensus was in force")
		}
		if time.Sleep(2 * length); tracker.Current().Epoch != 2 {
			t.Error("it has kept its old consensus")
		}
		if time.Sleep(8 * length); asked.Load() > 20 {
			t.Errorf("it asked %d times in ten epochs", asked.Load())
		}
	})
}

func TestSilentAuthoritiesDoNotUseUpAShortTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, dialled := newDynasty(2), new(atomic.Int32)
		clock := func() time.Time { return d.docs[2].Start }
		cfg := TrackerConfig{
			Authorities: d.authorities(1), Entries: []consensus.Relay{{ID: ownEntry}}, Clock: clock,
			Dial: func(context.Context, string, string) (net.Conn, error) {
				dialled.Add(1)
				return silence(t)
			},
		}
		ask := func() (*Tracker, error) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // as relay check waits
			defer cancel()
			tracker, _, err := Ask(ctx, cfg)
			return tracker, err
		}
		if _, _ = ask(); int(dialled.Load()) < len(cfg.Authorities) {
			t.Errorf("it tried %d authorities", dialled.Load())
		}
		cfg.LastResort = d.mirroring(2, clock, new(atomic.Int32))
		if tracker, err := ask(); err != nil || !slices.Equal(tracker.Authorities(), d.authorities(2)) {
			t.Errorf("with an entry, it follows %v: %v", tracker.Authorities(), err)
		}
	})
}
