// Package ledger is the state that the authorities agree on, and the pure rules
// that advance it. An epoch takes two entries: a bundle of votes, which
// determines the document, and then a bundle of signatures, which publishes it.
package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
)

// Relay is a descriptor, with the bytes that prove it.
type Relay struct {
	directory.Descriptor
	Signed []byte
}

// Candidate returns what the weights need of the descriptor.
func (r Relay) Candidate() weights.Candidate {
	return weights.Candidate{
		ID: r.ID, OnionKey: r.OnionKey, Addr: r.Addr, Addr6: r.Addr6, Family: r.Family,
		Bandwidth: r.Bandwidth, Carries: r.Carries(), WillEnter: r.WillEnter, WillExit: r.WillExit,
	}
}

// State is immutable, and so are its fields.
type State struct {
	Terms   Terms
	Weights weights.State
	// Relays are those that more than f authorities reached at the last vote.
	Relays map[keys.ID]Relay
	// Published holds the last two signed documents, oldest first.
	Published []directory.Signed

	name string
	// terms is the encoding of Terms, with whatever a later program has added to them.
	terms    []byte
	unsigned *consensus.Document
	// handover is the change of authorities that is signed along with the newest document, if there is one.
	// The next document carries it.
	handover *consensus.Handover
	// outgoing are the members that sign a handover, for as long as they are signing.
	outgoing []keys.ID
	standIns standIns
}

// Genesis returns the state of a network that has agreed on nothing but its members.
func Genesis(name string, members []keys.ID) *State {
	terms := Terms{Members: slices.SortedFunc(slices.Values(members), compareIDs)}
	return &State{name: name, Terms: terms, terms: terms.encode()}
}

// Signing reports whether a document waits for its signatures.
func (s *State) Signing() bool { return s.unsigned != nil }

// Step rises with each entry.
func (s *State) Step() uint64 {
	if s.Signing() {
		return 2*s.Weights.Epoch - 1
	}
	return 2 * s.Weights.Epoch
}

// Latest returns the newest published document, or nil.
func (s *State) Latest() *consensus.Document {
	if len(s.Published) == 0 {
		return nil
	}
	return s.Published[len(s.Published)-1].Document
}

// Members returns those whose ballots count. New members take over once the old ones have signed the change.
func (s *State) Members() []keys.ID {
	if len(s.outgoing) > 0 {
		return s.outgoing
	}
	return s.Terms.Members
}

// IsMember reports whether an authority's ballots count.
func (s *State) IsMember(id keys.ID) bool { return slices.Contains(s.Members(), id) }

// Quorum returns how many ballots a bundle needs.
func (s *State) Quorum() int { return consensus.Quorum(len(s.Members())) }

// Precedes reports whether next could be the state after a vote on this one, by any rules, that changes no member.
func (s *State) Precedes(next *State) bool {
	return next.name == s.name && next.Step() == s.Step()+1 && next.Signing() && next.unsigned.Epoch == next.Weights.Epoch &&
		slices.Equal(next.Members(), s.Members()) && slices.Equal(next.Terms.Members, s.Terms.Members) && next.handover == nil &&
		(s.Latest() == nil && next.Latest() == nil || s.Latest() != nil && next.Latest() != nil && next.Latest().Hash() == s.Latest().Hash())
}

// Next returns the state after a bundle.
func (s *State) Next(bundle []byte) (*State, error) {
	var list [][]byte
	if rest := cryptobyte.String(bundle); !readList(&rest, &list, consensus.MaxAuthorities) || !rest.Empty() {
		return nil, errMalformed
	}
	var ballots []ballot
	for _, signed := range list {
		b, err := s.open(signed)
		if errors.Is(err, errOldVote) && !s.Signing() {
			// A checkpoint may end with votes that earlier rules made a document of. They are cast again.
			unchanged := *s
			return &unchanged, nil
		}
		if err != nil && !s.Signing() && bytes.HasPrefix(signed, []byte{signingVersion}) {
			return nil, ErrOldSignatures
		}
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(ballots, func(other ballot) bool { return other.author == b.author }) {
			return nil, fmt.Errorf("two ballots from %s", b.author)
		}
		ballots = append(ballots, b)
	}
	if len(ballots) < s.Quorum() {
		return nil, fmt.Errorf("%d ballots, where %d are a quorum", len(ballots), s.Quorum())
	}
	slices.SortFunc(ballots, func(a, b ballot) int { return compareIDs(a.author, b.author) })
	if s.Signing() {
		return s.publish(ballots)
	}
	return s.decide(ballots)
}

func (s *State) publish(ballots []ballot) (*State, error) {
	signatures, consents := map[keys.ID][]byte{}, map[keys.ID][]byte{}
	for _, b := range ballots {
		signatures[b.author], consents[b.author] = b.signature, b.consent
	}
	next, signers := *s, authoritiesOf(s.Members())
	header, err := consensus.Assemble(s.unsigned.Header(), signers, signatures)
	if err == nil && s.handover != nil {
		next.handover = new(consensus.Handover)
		*next.handover, err = consensus.HandOver(s.handover.Roster, signers, consents)
	}
	if err != nil {
		return nil, err
	}
	next.Published = append(slices.Clone(s.Published[max(0, len(s.Published)-1):]), directory.Signed{Header: header, Document: s.unsigned})
	next.unsigned, next.outgoing = nil, nil
	return &next, nil
}

func (s *State) decide(ballots []ballot) (*State, error) {
	if err := s.checkRules(ballots); err != nil {
		return nil, err
	}
	next, parent := *s, s.Latest()
	if terms, encoded := s.agreedTerms(ballots); encoded != nil {
		next.Terms, next.terms = terms, encoded
	} else if parent == nil {
		return nil, errors.New("no quorum of the authorities has the same charter")
	} else if s.namesRules(ballots, destinationRules) {
		next.Terms, next.terms = s.amendedTerms(ballots)
	}
	in := weights.Input{Start: time.UnixMilli(median(ballots, func(v Vote) int64 { return v.Start.UnixMilli() }))}
	if parent != nil && in.Start.Before(parent.Start.Add(parent.Length)) {
		in.Start = parent.Start.Add(parent.Length)
	}
	in.Skip = s.toSkip(in.Start, ballots)
	for _, b := range ballots {
		in.Votes = append(in.Votes, weights.Vote{Authority: b.author, Reports: b.vote.Reports})
	}
	next.Relays = s.relaysAfter(ballots, next.Terms)
	dead := countVoters(ballots, func(v Vote) []keys.ID { return v.DeadAddr6 })
	for _, id := range slices.SortedFunc(maps.Keys(next.Relays), compareIDs) {
		relay := next.Relays[id]
		if 2*dead[id] > len(s.Terms.Members) {
			relay.Addr6 = netip.AddrPort{}
		}
		if !relay.Leaving {
			in.Candidates = append(in.Candidates, relay.Candidate())
		}
	}
	params := weights.Params{
		Authorities: len(s.Terms.Members), EpochLength: next.Terms.Epoch,
		Destinations: next.Terms.Destinations, SubnetRule: !next.Terms.SharedSubnets,
		BeforeAccounts: !s.namesRules(ballots, accountRules), BeforeRestarts: !s.namesRules(ballots, restartRules),
	}
	if s.namesRules(ballots, headroomRules) {
		params.Witnesses = next.Terms.Witnesses
	}
	var err error
	if next.unsigned, next.Weights, err = weights.Next(params, s.Weights, parent, in); err != nil {
		return nil, err
	}
	next.unsigned.Prekeys = agreedPrekeys(ballots, consensus.Faulty(len(s.Terms.Members)))
	s.carryAdditions(next.unsigned, next.Relays, ballots)
	if in.Skip > 0 {
		next.standIns = s.standIns.afterSkip(next.unsigned)
	} else {
		next.standIns = s.standIns.after(next.unsigned, ballots, consensus.Faulty(len(s.Terms.Members)), s.namesRules(ballots, hastyRules))
	}
	next.unsigned.Handovers = s.handovers()
	next.handover = s.nextHandover(next.unsigned, next.Terms.Members, ballots)
	if next.handover != nil {
		next.outgoing = s.Terms.Members
	}
	if parent == nil {
		err = checkFounding(next.unsigned, median(ballots, func(v Vote) int64 { return int64(v.Quota) }))
	}
	return &next, err
}

// checkFounding guards the one document that has no growth limit. Without the
// quota, a lying proposer could found the network on its own relays.
func checkFounding(doc *consensus.Document, quota int64) error {
	if int64(len(doc.Relays)) < quota {
		return fmt.Errorf("a quorum has measured %d of the %d founding relays", len(doc.Relays), quota)
	}
	if pools := doc.Pools(); pools.Entries.Total() == 0 || pools.Exits.Total() == 0 || len(doc.TierShares) == 0 {
		return fmt.Errorf("the %d measured relays do not include an entry, a middle and an exit (relay init --exit)", len(doc.Relays))
	}
	return nil
}

// median lies within the honest values, since liars are under half of a quorum.
func median(ballots []ballot, value func(Vote) int64) int64 {
	values := make([]int64, len(ballots))
	for i, b := range ballots {
		values[i] = value(b.vote)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// agreedTerms returns the terms that a quorum names, and their encoding, which is nil if there are none.
func (s *State) agreedTerms(ballots []ballot) (Terms, []byte) {
	for _, encoded := range backed(ballots, s.Quorum(), func(b ballot) []string { return []string{string(b.terms)} }) {
		if terms, err := decodeTerms([]byte(encoded)); err == nil {
			return terms, []byte(encoded)
		}
	}
	return Terms{}, nil
}

// backed returns, in order, the values that at least so many ballots name.
func backed[V cmp.Ordered](ballots []ballot, least int, named func(ballot) []V) []V {
	backers := map[V]int{}
	for _, b := range ballots {
		for _, value := range slices.Compact(slices.Sorted(slices.Values(named(b)))) {
			backers[value]++
		}
	}
	maps.DeleteFunc(backers, func(_ V, count int) bool { return count < least })
	return slices.Sorted(maps.Keys(backers))
}

// countVoters returns how many ballots name each relay.
func countVoters(ballots []ballot, named func(Vote) []keys.ID) map[keys.ID]int {
	voters := map[keys.ID]int{}
	for _, b := range ballots {
		for _, id := range slices.Compact(slices.SortedFunc(slices.Values(named(b.vote)), compareIDs)) {
			voters[id]++
		}
	}
	return voters
}

// relaysAfter returns the newest descriptor of each relay that more than f votes report.
func (s *State) relaysAfter(ballots []ballot, terms Terms) map[keys.ID]Relay {
	reported := countVoters(ballots, func(v Vote) []keys.ID {
		ids := make([]keys.ID, len(v.Reports))
		for i, report := range v.Reports {
			ids[i] = report.ID
		}
		return ids
	})
	faulty, relays := consensus.Faulty(len(s.Terms.Members)), map[keys.ID]Relay{}
	wanted := func(d directory.Descriptor) bool { return reported[d.ID] > faulty && terms.Admit(d) == nil }
	for id, relay := range s.Relays {
		if wanted(relay.Descriptor) {
			relays[id] = relay
		}
	}
	for _, b := range ballots {
		for _, signed := range b.vote.Descriptors {
			d, err := directory.ParseDescriptor(signed)
			if held, known := relays[d.ID]; err != nil || !wanted(d) || known && held.Revision >= d.Revision {
				continue
			}
			if _, err := directory.OpenDescriptor(signed); err == nil {
				relays[d.ID] = Relay{d, slices.Clone(signed)}
			}
		}
	}
	return relays
}
