package inbox

import (
	"cmp"
	"slices"
	"testing"
)

func TestTheStreamThatWroteLastHasTheNewestPlaceInAnyShard(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]InitOptions{"lone": {Shards: 6}, "replicated": {Peers: peerAddresses(3)}} {
		t.Run(name, func(t *testing.T) {
			m := newMovingInbox(t, options)
			for i, source := range m.sources {
				if i == len(m.sources)/2 {
					m.stopAll()
					m.runAll()
				}
				for _, p := range m.machines { // whose news comes before its answers
					check(p.store.Announce(m.ctx, ""))
				}
				check(m.send(source, slices.Repeat([]string{"a tip"}, len(m.sources)-i)...))
				last := slices.MaxFunc(must(m.Streams(m.ctx, StreamID{}, 0)), func(a, b Stream) int { return cmp.Compare(a.Newest, b.Newest) })
				if last.ID != source.State().ID() {
					t.Errorf("an earlier source is newer than source %d", i)
				}
			}
		})
	}
}
