package layout

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"

	"lanternpost/internal/directory/consensus"
	"lanternpost/lab/figures"
	"lanternpost/lab/scenario"
)

// Census compares a consensus with the network as it really is.
type Census struct {
	Epoch  uint64 `json:"epoch"`
	Relays int    `json:"relays"`
	Listed int    `json:"listed"`
	// Of the listed relays' measured capacity over their links' caps:
	Least     float64 `json:"least_measured_over_true"`
	Median    float64 `json:"median_measured_over_true"`
	Most      float64 `json:"most_measured_over_true"`
	WithinTen float64 `json:"share_within_10_percent"`

	Entries Group    `json:"entries"`
	Exits   Group    `json:"exits"`
	Tiers   []Group  `json:"tiers"`
	Shares  []uint16 `json:"tier_shares_per_mille"`
}

// Group is the relays that have weight in one position or tier.
type Group struct {
	Relays     int     `json:"relays"`
	WeightMbit float64 `json:"weight_mbit"`
}

func (g Group) String() string { return fmt.Sprintf("%d (%.0f Mbit/s)", g.Relays, g.WeightMbit) }

func groupOf(pool *consensus.Pool) Group {
	return Group{len(pool.Seats()), float64(pool.Total()) / 1000}
}

// TakeCensus compares doc with the nodes.
func TakeCensus(doc *consensus.Document, nodes []Node) Census {
	pools := doc.Pools()
	c := Census{Epoch: doc.Epoch, Entries: groupOf(&pools.Entries), Exits: groupOf(&pools.Exits), Shares: doc.TierShares}
	for tier := range doc.TierShares {
		c.Tiers = append(c.Tiers, groupOf(&pools.Tiers[tier]))
	}
	caps := map[netip.AddrPort]float64{}
	for _, node := range nodes {
		if node.Kind == scenario.Relay {
			caps[node.Addr] = node.Mbit
		}
	}
	var ratios []float64
	var near float64
	for _, r := range doc.Relays {
		if mbit, ours := caps[r.Addr]; ours {
			ratios = append(ratios, float64(r.CapacityKbit)/1000/mbit)
			if math.Abs(ratios[len(ratios)-1]-1) <= 0.1 {
				near++
			}
		}
	}
	slices.Sort(ratios)
	c.Relays, c.Listed, c.WithinTen = len(caps), len(ratios), figures.Ratio(near, float64(len(ratios)))
	c.Least, c.Median, c.Most = figures.Quantile(ratios, 0), figures.Quantile(ratios, 0.5), figures.Quantile(ratios, 1)
	return c
}

func (c Census) String() string {
	var tiers []string
	for i, tier := range c.Tiers {
		tiers = append(tiers, fmt.Sprintf("%v %.0f%%", tier, float64(c.Shares[i])/10))
	}
	return fmt.Sprintf("epoch %d lists %d of %d relays\n", c.Epoch, c.Listed, c.Relays) +
		fmt.Sprintf("measured over true capacity: least %.2f, median %.2f, most %.2f; %.0f%% within a tenth\n", c.Least, c.Median, c.Most, 100*c.WithinTen) +
		fmt.Sprintf("entries %v, exits %v\nmiddles by tier: %s", c.Entries, c.Exits, strings.Join(tiers, ", "))
}
