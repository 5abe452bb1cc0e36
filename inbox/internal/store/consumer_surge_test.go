package store

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

const syncTime = 10 * time.Millisecond

// syncing is a database of one process, whose commits take syncTime.
type syncing struct{ kv.DB }

func (s syncing) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	time.Sleep(syncTime)
	return s.DB.Update(ctx, change)
}

// readDuringSurge has sources offer 2,000 messages to each of so many commits, while a consumer spends some time on each page.
func readDuringSurge(t *testing.T, rounds int, perPage time.Duration) (took time.Duration, unread int) {
	const sources, each = 40, 50
	synctest.Test(t, func(t *testing.T) {
		p, began := start(t, syncing{newMemory()}, roomy), time.Now()
		var over atomic.Bool
		go func() {
			defer over.Store(true)
			testkit.Must(0, together(sources, func(i int) error {
				s := newSource(i + 1)
				for range rounds {
					p.send(s, repeated(each, "x")...)
				}
				return nil
			}))
			took = time.Since(began)
		}()
		unread = rounds * sources * each
		for page := []Entry(nil); !over.Load(); time.Sleep(perPage) {
			page = p.step("desk", Step{Ack: ackOf(page...)})
			unread -= len(page)
		}
	})
	return took, unread
}

func TestAQuickConsumerKeepsUpWithASurge(t *testing.T) {
	t.Parallel()
	if _, unread := readDuringSurge(t, 16, time.Millisecond); unread > 4000 {
		t.Errorf("it is %d messages behind", unread)
	}
}

func TestNoConsumerSetsTheSourcesPace(t *testing.T) {
	t.Parallel()
	const rounds = 16
	for _, perPage := range []time.Duration{time.Millisecond, 20 * syncTime} {
		if took, _ := readDuringSurge(t, rounds, perPage); took > 3*rounds*syncTime {
			t.Errorf("%d rounds took %v, beside a consumer that spends %v on a page", rounds, took, perPage)
		}
	}
}
