package ledger

import (
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"lanternpost/internal/base/fields"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// rules numbers the way in which this program makes a document of votes. A program that changes
// that way takes the next number, and keeps to the old way until a quorum of votes names the new.
const rules = 8

// hastyRules give a network a first seed before every secret is in. Stored and older votes may name the rules before them.
const hastyRules = 4

// headroomRules move weight from small exits to large witnesses, mark the witnesses' lines, and let shrunken entries shed clients.
const headroomRules = 5

// destinationRules allow or disallow each destination on which a quorum agrees, even if none agrees on all the terms.
const destinationRules = 6

// accountRules give no relay more weight over time than it has proved. Once they have opened accounts, they stay in force.
const accountRules = 7

// restartRules hold a weight that returns from zero to what it was before, and mark the entries that cannot be measured. Those two stay in force too.
// They also skip epochs' numbers after a long gap.
const restartRules = 8

// ErrLaterRules means that the other authorities make documents in a way that this program does not know.
var ErrLaterRules = errors.New("a quorum of the authorities runs a later release with new rules; upgrade this one")

// Abilities are what an authority's program brings to a vote. Every program makes the same
// document of them, even one that knows the meaning of none, so authorities can be upgraded one at a time.
type Abilities struct {
	Rules uint32
	// Features may be switched on, once a quorum names them and enough relays list them.
	Features consensus.Features
	// RelayTags name the additions to descriptors that go into relays' lines, once a quorum names them.
	RelayTags []uint8
	// Published are additions to the document. One goes in once a quorum names it, with the same value.
	Published fields.List
	// Additions are for the other authorities alone.
	Additions fields.List
}

// OwnAbilities returns this program's.
func OwnAbilities() Abilities {
	return Abilities{Rules: rules, Features: consensus.Supported}
}

func addAbilities(b *cryptobyte.Builder, a Abilities) {
	b.AddUint32(a.Rules)
	b.AddUint32(uint32(a.Features))
	addList(b, [][]byte{a.RelayTags, []byte(a.Published), []byte(a.Additions)})
}

func readAbilities(s *cryptobyte.String, a *Abilities) bool {
	var parts [][]byte
	if !s.ReadUint32(&a.Rules) || !s.ReadUint32((*uint32)(&a.Features)) || !readList(s, &parts, 3) || len(parts) != 3 {
		return false
	}
	a.RelayTags, a.Published, a.Additions = parts[0], fields.List(parts[1]), fields.List(parts[2])
	return len(a.RelayTags) <= 1<<8 && len(a.Published) <= consensus.MaxAdditions
}

func (s *State) checkRules(ballots []ballot) error {
	if s.namesRules(ballots, rules+1) {
		return ErrLaterRules
	}
	return nil
}

// namesRules reports whether a quorum of votes names these rules or later ones.
func (s *State) namesRules(ballots []ballot, number uint32) bool {
	named := func(b ballot) []uint32 { return []uint32{min(b.vote.Rules, number)} }
	return slices.Contains(backed(ballots, s.Quorum(), named), number)
}

// carryAdditions gives doc and its relays the features and additions that a quorum backs.
func (s *State) carryAdditions(doc *consensus.Document, relays map[keys.ID]Relay, ballots []ballot) {
	tags := backed(ballots, s.Quorum(), func(b ballot) []uint8 { return b.vote.RelayTags })
	for i := range doc.Relays {
		line, descriptor := &doc.Relays[i], relays[doc.Relays[i].ID]
		line.Features = descriptor.Features
		for tag, value := range descriptor.Additions.All() {
			added := line.Additions.With(tag, value)
			if slices.Contains(tags, tag) && !consensus.IsMark(tag) && len(added) <= consensus.MaxRelayAdditions {
				line.Additions = added
			}
		}
	}
	for _, field := range backed(ballots, s.Quorum(), publishedFields) {
		if len(doc.Additions)+len(field) <= consensus.MaxAdditions {
			doc.Additions += field
		}
	}

	// More than f votes keep a feature on, so that one missing ballot does not switch it off.
	var on consensus.Features
	if parent := s.Latest(); parent != nil {
		on = parent.Features
	}
	wanted := backedFeatures(ballots, s.Quorum()) | on&backedFeatures(ballots, consensus.Faulty(len(s.Members()))+1)
	if wanted != 0 {
		doc.Features = wanted & consensus.Widespread(doc.Relays, on)
	}
}

func publishedFields(b ballot) (each []fields.List) {
	for tag, value := range b.vote.Published.All() {
		each = append(each, fields.List("").With(tag, value))
	}
	return each
}

func backedFeatures(ballots []ballot, least int) (features consensus.Features) {
	for feature := consensus.Features(1); feature != 0; feature <<= 1 {
		named := func(b ballot) []consensus.Features { return []consensus.Features{b.vote.Features & feature} }
		if slices.Contains(backed(ballots, least, named), feature) {
			features |= feature
		}
	}
	return features
}
