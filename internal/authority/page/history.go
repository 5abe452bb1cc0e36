package page

import (
	"bytes"
	"math"
	"net/netip"
	"slices"
	"unique"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/plot"
	"lanternpost/internal/directory/consensus"
)

// history holds consecutive epochs up to the one in force. One that the archive
// lacks is nil. Neither it nor its items change.
type history []*epoch

// epoch is what the page keeps of a past consensus.
type epoch struct {
	number   uint64
	signers  []bool // by place in Config.Authorities; nil if the header was not to be had
	listings []listing

	// By position, where MiddleOnly names the middle.
	weight   [positions]uint64
	serving  [positions]int
	capacity [positions]uint64 // of the relays that serve
	// By tier.
	tierWeight [consensus.MaxTiers]uint64
}

const positions = 3

// listing is a relay's line in 24 bytes, since there are Epochs of them for each relay.
type listing struct {
	who                   unique.Handle[identity]
	capacity, end, middle uint32
	side                  consensus.Side
	tier                  uint8
}

// identity is what a relay can be searched by.
type identity struct {
	id          keys.ID
	addr, addr6 netip.AddrPort
}

// relay returns the line, without its key and groups.
func (l listing) relay() *consensus.Relay {
	who := l.who.Value()
	return &consensus.Relay{
		ID: who.id, Addr: who.addr, Addr6: who.addr6, Side: l.side, Tier: l.tier, CapacityKbit: l.capacity, EndWeight: l.end, MiddleWeight: l.middle,
	}
}

// advance returns the history that ends at doc. It reads only the epochs that h lacks.
func (h history) advance(cfg Config, doc *consensus.Document) history {
	next := make(history, min(doc.Epoch, Epochs))
	for i := range next {
		number := doc.Epoch - uint64(len(next)-1-i)
		if held := slices.IndexFunc(h, func(e *epoch) bool { return e != nil && e.number == number && e.signers != nil }); held >= 0 {
			next[i] = h[held]
		} else if signed, err := cfg.Archive(number); err == nil && signed.Document.Epoch == number {
			next[i] = condense(signed.Document)
			next[i].signers = signers(signed.Header, cfg.Authorities)
		}
	}
	if len(next) == 0 {
		return history{condense(doc)}
	}
	if last := &next[len(next)-1]; *last == nil {
		*last = condense(doc)
	}
	return next[slices.IndexFunc(next, func(e *epoch) bool { return e != nil }):]
}

func signers(header consensus.SignedHeader, authorities []consensus.Authority) []bool {
	signed := make([]bool, len(authorities))
	for i := range authorities {
		signed[i] = header.Verify(authorities[i:i+1]) == nil // one is a quorum of one
	}
	return signed
}

func condense(doc *consensus.Document) *epoch {
	e := &epoch{number: doc.Epoch, listings: make([]listing, len(doc.Relays))}
	for i := range doc.Relays {
		r := &doc.Relays[i]
		e.listings[i] = listing{unique.Make(identity{r.ID, r.Addr, r.Addr6}), r.CapacityKbit, r.EndWeight, r.MiddleWeight, r.Side, r.Tier}
		e.tierWeight[r.Tier] += uint64(r.MiddleWeight)
		for position := range consensus.Side(positions) {
			if weight := r.Weight(position); weight > 0 {
				e.weight[position] += uint64(weight)
				e.serving[position]++
				e.capacity[position] += uint64(r.CapacityKbit)
			}
		}
	}
	return e
}

// lookup returns nil if the relay was not listed, or e is nil.
func (e *epoch) lookup(id keys.ID) *listing {
	if e == nil {
		return nil
	}
	i, found := slices.BinarySearchFunc(e.listings, id, func(l listing, id keys.ID) int {
		listed := l.who.Value().id
		return bytes.Compare(listed[:], id[:])
	})
	if !found {
		return nil
	}
	return &e.listings[i]
}

func (h history) lists(id keys.ID) bool {
	return slices.ContainsFunc(h, func(e *epoch) bool { return e.lookup(id) != nil })
}

// departed returns the relays that earlier epochs list and the current one does not, the latest to leave first.
func (h history) departed(cfg Config) (rows []*row) {
	seen := make(map[unique.Handle[identity]]bool, len(h.current().listings))
	shown := map[keys.ID]bool{}
	for _, e := range slices.Backward(h) {
		if e == nil {
			continue
		}
		for _, l := range e.listings {
			if seen[l.who] {
				continue
			}
			seen[l.who] = true
			if id := l.who.Value().id; !shown[id] && e != h.current() {
				rows = append(rows, newRow(cfg, l.relay()))
				rows[len(rows)-1].LastListed = e.number
			}
			shown[l.who.Value().id] = true
		}
	}
	return rows
}

func (h history) current() *epoch { return h[len(h)-1] }

func (h history) chart(title string, lines ...plot.Line) plot.Chart {
	return plot.Chart{Title: title, XLabel: "epoch", X: plot.Count(float64(h[0].number), len(h)), Lines: lines}
}

// line has a gap at each epoch that is missing.
func (h history) line(name string, value func(*epoch) float64) plot.Line {
	values := make([]float64, len(h))
	for i, e := range h {
		values[i] = math.NaN()
		if e != nil {
			values[i] = value(e)
		}
	}
	return plot.Line{Name: name, Values: values}
}
