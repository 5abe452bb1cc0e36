package ledger

import (
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// standInPeriod is how long a seed of stand-ins lasts. Each new one has users meet new entries.
const standInPeriod = 30 * 24 * time.Hour

// standIns is what the authorities remember in order to publish the seed and the weights of
// path.StandIns. The weights are fixed before anyone can know the seed.
type standIns struct {
	Seed    [32]byte
	Start   int64 // in Unix milliseconds
	Weights map[keys.ID]uint32

	// Drawing is the next seed, while it is being drawn, and NextWeights go with it.
	Drawing     *seedDraw
	NextWeights map[keys.ID]uint32
}

// after returns what follows a bundle of votes, and writes the seed and the weights into their document.
// A draw that is overdue makes do with the secrets that it has, if one is surely honest.
func (s standIns) after(doc *consensus.Document, ballots []ballot, faulty int, hasty bool) standIns {
	if s.Drawing != nil {
		s.Drawing = s.Drawing.with(ballots)
		switch seed, revealed := s.Drawing.seed(); {
		case revealed == len(s.Drawing.Commits) || revealed > faulty && s.Drawing.overdue(doc.Epoch):
			s = standIns{Seed: seed, Start: doc.Start.UnixMilli(), Weights: s.NextWeights}
		case revealed > faulty && hasty && s.Seed == [32]byte{}:
			// Without a seed, clients use each document's hash, which a liar can steer freely. This one serves while the draw goes on.
			s.Seed, s.Weights = seed, s.NextWeights
		case s.Drawing.overdue(doc.Epoch):
			s.Drawing, s.NextWeights = nil, nil
		}
	}
	s.writeInto(doc)
	var drawable, total uint64
	for i := range doc.Relays {
		r := &doc.Relays[i]
		drawable += uint64(min(r.StandInWeight, r.Weight(consensus.Entry)))
		total += uint64(r.Weight(consensus.Entry))
	}
	// A network that has grown or changed much would put too many users on its old entries.
	if s.Drawing == nil && (2*drawable < total || doc.Start.Sub(time.UnixMilli(s.Start)) >= standInPeriod) {
		s.Drawing, s.NextWeights = beginDraw(doc.Epoch, ballots), map[keys.ID]uint32{}
		for i := range doc.Relays {
			if weight := doc.Relays[i].Weight(consensus.Entry); weight > 0 {
				s.NextWeights[doc.Relays[i].ID] = weight
			}
		}
	}
	return s
}

// afterSkip is after for a document whose number has skipped. A draw's secrets and its patience go by those numbers, so it begins again in the next epoch.
func (s standIns) afterSkip(doc *consensus.Document) standIns {
	s.Drawing, s.NextWeights = nil, nil
	s.writeInto(doc)
	return s
}

func (s standIns) writeInto(doc *consensus.Document) {
	doc.StandInSeed = s.Seed
	for i := range doc.Relays {
		doc.Relays[i].StandInWeight = s.Weights[doc.Relays[i].ID]
	}
}
