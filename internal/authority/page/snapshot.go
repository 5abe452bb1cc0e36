package page

import (
	"cmp"
	"html/template"
	"slices"
	"sync"

	"lanternpost/internal/authority/health"
	"lanternpost/internal/directory/consensus"
)

// snapshot is what all visitors of one epoch share. It does not change.
type snapshot struct {
	*consensus.Document
	history history
	rows    []*row // in the document's order
	ranked  []*row // by falling weight
	// gone returns the relays of the history that are no longer listed.
	gone func() []*row
	// These parts of the overview depend on the epoch alone.
	Summary, Holders func() (template.HTML, error)
	NoPath           string
	Falls            []fall
}

// row is a relay, ready for showing and searching.
type row struct {
	*consensus.Relay
	Key, Name, Address, Address6 string
	Rank                         int    // from 1
	LastListed                   uint64 // the epoch, for a relay that is gone
	Silent                       bool   // in a copy for one view
	Why                          string // it is not listed, in a copy for one view
	// EndShare and MiddleShare are its parts of all the weight in its two positions.
	EndShare, MiddleShare float64
}

// Total is the relay's weight in all positions.
func (r *row) Total() uint32 { return r.EndWeight + r.MiddleWeight }

// Position is the relay's side, or MiddleOnly if it has no weight there.
func (r *row) Position() consensus.Side {
	if r.EndWeight == 0 {
		return consensus.MiddleOnly
	}
	return r.Side
}

// Label is the shortest thing to call the relay.
func (r *row) Label() string { return label(r.Name, r.Key) }

// TierNumber counts from 1, and is 0 for a relay without weight as a middle.
func (r *row) TierNumber() int {
	if r.MiddleWeight == 0 {
		return 0
	}
	return int(r.Tier) + 1
}

func label(name, key string) string { return cmp.Or(name, key[:12]) }

// Overweight reports whether its weights add up to more than its capacity.
func (r *row) Overweight() bool { return r.Total() > r.CapacityKbit }

func newRow(cfg Config, r *consensus.Relay) *row {
	out := &row{Relay: r, Key: r.ID.String(), Name: cfg.Names[r.ID], Address: r.Addr.String()}
	if r.Addr6.IsValid() {
		out.Address6 = r.Addr6.String()
	}
	return out
}

func newSnapshot(cfg Config, doc *consensus.Document, h history) *snapshot {
	s := &snapshot{Document: doc, history: h, NoPath: health.NoPath(doc), Falls: h.falls(), rows: make([]*row, len(doc.Relays))}
	totals := h.current().weight
	for i := range doc.Relays {
		r := &doc.Relays[i]
		s.rows[i] = newRow(cfg, r)
		s.rows[i].EndShare, s.rows[i].MiddleShare = share(r.EndWeight, totals[r.Side]), share(r.MiddleWeight, totals[consensus.MiddleOnly])
	}
	s.ranked = slices.SortedStableFunc(slices.Values(s.rows), func(a, b *row) int { return cmp.Compare(b.Total(), a.Total()) })
	for i, r := range s.ranked {
		r.Rank = i + 1
	}
	s.Summary = sync.OnceValues(func() (template.HTML, error) { return render("summary", s.summarise(cfg)) })
	s.gone = sync.OnceValue(func() []*row { return h.departed(cfg) })
	s.Holders = sync.OnceValues(func() (template.HTML, error) { return render("holders", s.holders()) })
	return s
}

// holder is a health.Concentration, with its relay if it is one.
type holder struct {
	health.Concentration
	Row *row
}

func (s *snapshot) holders() (holders []holder) {
	for _, c := range health.Concentrations(s.Document) {
		h := holder{Concentration: c}
		if i := slices.IndexFunc(s.rows, func(r *row) bool { return r.Key == c.Holder }); i >= 0 {
			h.Row = s.rows[i]
		}
		holders = append(holders, h)
	}
	return holders
}

func share(weight uint32, total uint64) float64 {
	return float64(weight) / float64(max(total, 1))
}

// Capacity is that of all the listed relays, in kbit/s.
func (s *snapshot) Capacity() (kbit uint64) {
	for i := range s.Relays {
		kbit += uint64(s.Relays[i].CapacityKbit)
	}
	return kbit
}

// Serving counts the relays that have weight in a position.
func (s *snapshot) Serving(position consensus.Side) int {
	return s.history.current().serving[position]
}
