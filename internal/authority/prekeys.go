package authority

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/fetch"
	"lanternpost/internal/message"
)

const prekeyTimeout = 5 * time.Second

// prekeyCollector holds what each destination last offered, for the next vote.
type prekeyCollector struct {
	mu      sync.Mutex
	offered map[string][]byte
}

func (c *prekeyCollector) value() (prekeys [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, destination := range slices.Sorted(maps.Keys(c.offered)) {
		if prekey := c.offered[destination]; prekey != nil && len(prekeys) < consensus.MaxPrekeys {
			prekeys = append(prekeys, prekey)
		}
	}
	return prekeys
}

// run asks each destination by itself, so that one that is silent holds up no other.
func (c *prekeyCollector) run(ctx context.Context, destinations []string, dial fetch.Dial, now func() time.Time, interval func() time.Duration) {
	c.mu.Lock()
	c.offered = map[string][]byte{}
	c.mu.Unlock()
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, destination := range destinations {
		asking.Go(func() {
			for wait := time.Duration(0); pause(ctx, wait, nil); wait = interval() {
				prekey, _ := fetchPrekey(ctx, dial, destination, now()) // it need not be an inbox
				c.mu.Lock()
				c.offered[destination] = prekey
				c.mu.Unlock()
			}
		})
	}
}

func (a *authority) collectPrekeys(ctx context.Context, dial fetch.Dial) {
	a.prekeys.run(ctx, plainDestinations(a.charter.Destinations), dial, a.log.Now, func() time.Duration {
		if doc := a.tracker.Current(); doc != nil {
			return min(max(time.Second, doc.Length/8), 5*time.Minute)
		}
		return time.Second // the first vote may come at any moment
	})
}

func fetchPrekey(ctx context.Context, dial fetch.Dial, destination string, now time.Time) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, prekeyTimeout)
	defer cancel()
	conn, err := dial(ctx, "tcp", destination)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	return message.FetchPrekey(conn, now)
}
