package circuittest

import (
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit/exact"
)

var siteSenders = flag.Int("site-senders", 0, "senders for which TestWaitsAfterASitesLoss measures")

const sites = 3

// inSites has four entries, eight middles and three exits in each site. A relay's site is its index modulo sites.
func inSites() (specs []Spec) {
	specs = slices.Repeat([]Spec{{Side: consensus.Entry, Mbit: 20}}, 4*sites)
	specs = append(specs, slices.Repeat([]Spec{{Side: consensus.Exit, Mbit: 20}}, 3*sites)...)
	for i := range 8 * sites {
		specs = append(specs, Spec{Tier: uint8(i % consensus.MaxTiers), Mbit: 20})
	}
	return spread(specs)
}

func (n *Network) atSite(site int, do func(*Node)) {
	for i := site; i < len(n.Nodes); i += sites {
		do(n.Nodes[i])
	}
}

// crashSite has a site's relays back in five seconds, and then leaves the network alone.
func (n *Network) crashSite(site int) {
	n.atSite(site, (*Node).Cut)
	time.Sleep(5 * time.Second)
	n.atSite(site, (*Node).Restart)
	time.Sleep(35 * time.Second)
}

// Each sender writes every 4 s. The waits are of the messages of the 70 s after the last site's loss.
func TestWaitsAfterASitesLoss(t *testing.T) {
	if *siteSenders == 0 {
		t.Skip("a measurement: set -site-senders")
	}
	for name, before := range map[string][]int{"alone": nil, "after a crash": {0}, "after four crashes": {0, 1, 2, 0}} {
		t.Run(name, func(t *testing.T) {
			Simulate(t, inSites(), func(t *testing.T, n *Network) {
				inbox, rng := n.hostInbox(new(atomic.Bool)), rand.New(rand.NewPCG(exact.Seed(t), 0))
				lostAt := time.Now().Add(20*time.Second + time.Duration(len(before))*40*time.Second)
				var mu sync.Mutex
				var waits []time.Duration
				var sending sync.WaitGroup
				longest := make([]time.Duration, *siteSenders)
				for i := range longest {
					s := n.newSource(t, inbox)
					for at := time.Duration(rng.Int64N(int64(4 * time.Second))); at < time.Until(lostAt)+70*time.Second; at += 4 * time.Second {
						sending.Go(func() {
							time.Sleep(at)
							sent := time.Now()
							if s.send(t, 6*time.Minute); time.Now().After(lostAt) {
								mu.Lock()
								defer mu.Unlock()
								waits, longest[i] = append(waits, time.Since(sent)), max(longest[i], time.Since(sent))
							}
						})
					}
				}
				time.Sleep(20 * time.Second)
				for _, site := range before {
					n.crashSite(site)
				}
				n.atSite(2, (*Node).Cut)
				sending.Wait()
				slices.Sort(waits)
				slices.Sort(longest)
				over := func(limit time.Duration) int {
					within, _ := slices.BinarySearch(longest, limit)
					return len(longest) - within
				}
				t.Logf("%s: p99 %.1f s, longest %.1f s, senders over 5 s %d, over 20 s %d",
					name, waits[len(waits)*99/100].Seconds(), waits[len(waits)-1].Seconds(), over(5*time.Second), over(20*time.Second))
			})
		})
	}
}
