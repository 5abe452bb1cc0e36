package page

import (
	"slices"
	"time"

	"lanternpost/internal/authority/health"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
)

// alarmingSilence is the share of a position's weight whose silence is an alert. A large network always has some.
const alarmingSilence = 0.1

// present is a snapshot with what is known only at the moment of a visit. Every view begins with its alerts.
type present struct {
	*snapshot
	Council   council
	Overdue   time.Duration
	Positions []position
	// Severed says that the consensus has a path, but none through the relays that answer.
	Severed bool

	silent map[keys.ID]bool // of the listed relays
}

type position struct {
	Side             consensus.Side
	Relays, Silent   int
	Capacity, Weight uint64 // kbit/s
	SilentShare      float64
}

// Alarming reports whether much of the position is silent.
func (p position) Alarming() bool { return p.SilentShare >= alarmingSilence }

func (p *Page) present(s *snapshot) *present {
	now := &present{
		snapshot: s, Council: p.council(), Overdue: directory.Late(s.Document, p.cfg.Directory.Now()).Round(time.Second),
		silent: map[keys.ID]bool{},
	}
	if p.cfg.Silent != nil {
		for _, id := range p.cfg.Silent() {
			if s.Index(id) >= 0 {
				now.silent[id] = true
			}
		}
	}
	for _, side := range pathOrder {
		e := s.history.current()
		at := position{Side: side, Relays: e.serving[side], Capacity: e.capacity[side], Weight: e.weight[side]}
		for id := range now.silent {
			if weight := s.Lookup(id).Weight(side); weight > 0 {
				at.Silent, at.SilentShare = at.Silent+1, at.SilentShare+share(weight, at.Weight)
			}
		}
		now.Positions = append(now.Positions, at)
	}
	if s.NoPath == "" && slices.ContainsFunc(now.Positions, position.Alarming) {
		answering := slices.DeleteFunc(slices.Clone(s.Relays), func(r consensus.Relay) bool { return now.silent[r.ID] })
		now.Severed = health.NoPath(&consensus.Document{Relays: answering, Destinations: s.Destinations, TierShares: consensus.TierSharesOf(answering)}) != ""
	}
	return now
}

// Silent counts the listed relays that are not answering.
func (now *present) Silent() int { return len(now.silent) }

// marked returns copies of rows that say which are silent.
func (now *present) marked(rows []*row) (marked []row) {
	for i, r := range rows {
		marked = append(marked, *r)
		marked[i].Silent = now.silent[r.ID]
	}
	return marked
}

// fallEpochs is how long the page warns of a position that has lost over a third of its weight.
const fallEpochs = 12

type fall struct {
	Side     consensus.Side
	From, To uint64 // kbit/s
	Since    uint64 // the last epoch with the higher weight
}

func (h history) falls() (falls []fall) {
	for _, side := range pathOrder {
		f := fall{Side: side, To: h.current().weight[side]}
		for _, e := range h[max(0, len(h)-1-fallEpochs):] {
			if e != nil && e.weight[side] >= f.From {
				f.From, f.Since = e.weight[side], e.number
			}
		}
		if 3*f.To < 2*f.From {
			falls = append(falls, f)
		}
	}
	return falls
}
