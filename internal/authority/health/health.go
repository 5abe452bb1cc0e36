// Package health says, for people, what is wrong with a consensus as a whole.
package health

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// NoPath returns why no client can draw a path from doc and what to do, or "" if one can.
func NoPath(doc *consensus.Document) string {
	var serving [3][]*consensus.Relay
	for i := range doc.Relays {
		for _, position := range positions {
			if doc.Relays[i].Weight(position) > 0 {
				serving[position] = append(serving[position], &doc.Relays[i])
			}
		}
	}
	switch {
	case len(doc.Destinations) == 0:
		return "the network allows no destination; have a quorum of the authorities allow the same one"
	case len(serving[consensus.Entry]) == 0:
		return "no relay serves as an entry; add one made with relay init --no-exit"
	case len(serving[consensus.Exit]) == 0:
		return "no relay serves as an exit; add one made with relay init --exit"
	case len(serving[consensus.MiddleOnly]) == 0:
		return "no relay serves as a middle; add more relays"
	}
	random := rand.New(rand.NewPCG(0, 0)) // a draw fails only if nothing is eligible
	for _, entry := range serving[consensus.Entry] {
		if _, err := path.Draw(doc, *entry, random); err == nil {
			return ""
		}
	}
	switch {
	case slices.ContainsFunc(doc.Relays, func(r consensus.Relay) bool { return r.Subnet != 0 }):
		return "a path needs an entry, a middle and an exit in three different subnets (/16) and families, and no three are; " +
			"add relays elsewhere, or set shared_subnets = true in every charter"
	case slices.ContainsFunc(doc.Relays, func(r consensus.Relay) bool { return r.Family != 0 }):
		return "a path needs an entry, a middle and an exit of three different families, and no three are; add other operators' relays"
	default:
		return "a path needs three different relays; add more"
	}
}

var positions = []consensus.Side{consensus.Entry, consensus.MiddleOnly, consensus.Exit}

// Concentration is one holder of too much of a position.
type Concentration struct {
	Position consensus.Side
	Kind     string // "relay", "family" or "subnet"
	Holder   string // a key, a family's number or a prefix
	Relays   int
	Share    float64
}

// muchOfAPosition is the share past which a holder is named.
const muchOfAPosition = 0.25

// Concentrations returns, for each position, its largest relay, family and subnet if that holds over a quarter.
// It goes by addresses, even in a network that lets a path cross a subnet twice.
func Concentrations(doc *consensus.Document) (list []Concentration) {
	for _, position := range positions {
		for _, kind := range []string{"relay", "family", "subnet"} {
			largest := largestHolder(doc, position, kind)
			if largest.Share > muchOfAPosition && (kind == "relay" || largest.Relays > 1) {
				list = append(list, largest)
			}
		}
	}
	return list
}

func largestHolder(doc *consensus.Document, position consensus.Side, kind string) Concentration {
	var total float64
	weights, counts := map[string]float64{}, map[string]int{}
	for i := range doc.Relays {
		weight := float64(doc.Relays[i].Weight(position))
		total += weight
		if holder := holderOf(&doc.Relays[i], kind); weight > 0 && holder != "" {
			weights[holder] += weight
			counts[holder]++
		}
	}
	if len(weights) == 0 {
		return Concentration{}
	}
	holder := slices.MaxFunc(slices.Sorted(maps.Keys(weights)), func(a, b string) int { return cmp.Compare(weights[a], weights[b]) })
	return Concentration{position, kind, holder, counts[holder], weights[holder] / total}
}

func holderOf(r *consensus.Relay, kind string) string {
	switch {
	case kind == "relay":
		return r.ID.String()
	case kind == "subnet":
		bits := 32
		if r.Addr.Addr().Is4() {
			bits = 16
		}
		prefix, _ := r.Addr.Addr().Prefix(bits)
		return prefix.String()
	case r.Family != 0:
		return fmt.Sprint(r.Family)
	default:
		return ""
	}
}
