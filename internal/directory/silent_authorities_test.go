package directory

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// A machine that is gone refuses nothing, so each such authority costs a wait.
func TestEntriesAreAskedBeforeEverySilentAuthorityHasBeen(t *testing.T) {
	t.Parallel()
	d := newDynasty(6)
	entry := d.tracker(6, 6, "")
	testkit.Must(0, entry.apply([]item{d.item(d.docs[6], 6)}, fetched))
	var dialled atomic.Int32
	relay, _, err := Ask(testkit.Context(t), TrackerConfig{
		Authorities: d.authorities(1), Entries: []consensus.Relay{{ID: ownEntry}}, Clock: entry.cfg.Clock,
		Dial: func(context.Context, string, string) (net.Conn, error) {
			dialled.Add(1)
			near, far := net.Pipe()
			t.Cleanup(func() { far.Close() })
			return near, nil
		},
		LastResort: func(context.Context, *Tracker, *consensus.Relay) (net.Conn, error) {
			near, far := net.Pipe()
			go entry.ServeMirror(far)
			return near, nil
		},
	})
	if err != nil || !slices.Equal(relay.Authorities(), d.authorities(6)) {
		t.Errorf("it follows %v: %v", relay.Authorities(), err)
	}
	if asked := dialled.Load(); int(asked) >= len(d.authorities(1)) {
		t.Errorf("it first waited for %d authorities", asked)
	}
}

func TestAnEntryThatIsBehindIsNotTheOnlyOneAsked(t *testing.T) {
	d := newDynasty(6)
	behind, current := d.tracker(5, 6, ""), d.tracker(6, 6, "")
	now := d.docs[6].Start.Add(d.docs[6].Length - time.Second)
	clock := func() time.Time { return now }
	behind.cfg.Clock, current.cfg.Clock = clock, clock
	testkit.Must(0, behind.apply([]item{d.item(d.docs[5], 5)}, fetched))
	testkit.Must(0, current.apply([]item{d.item(d.docs[6], 6)}, fetched))
	var asked atomic.Int32
	_, doc, err := Ask(testkit.Context(t), TrackerConfig{
		Authorities: d.authorities(1), Entries: []consensus.Relay{{ID: keys.ID{1}}, {ID: keys.ID{2}}}, Clock: clock,
		Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("gone") },
		LastResort: func(context.Context, *Tracker, *consensus.Relay) (net.Conn, error) {
			entry := behind
			if asked.Add(1) > 1 {
				entry = current
				time.Sleep(100 * time.Millisecond)
			}
			near, far := net.Pipe()
			go entry.ServeMirror(far)
			return near, nil
		},
	})
	if err != nil {
		t.Fatal(err)
	} else if doc.Epoch != 6 {
		t.Errorf("it took epoch %d", doc.Epoch)
	}
}
