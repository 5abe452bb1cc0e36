package directory

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/lab/testkit"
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
