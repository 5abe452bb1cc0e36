package engine

import (
	"bytes"
	"cmp"
	"errors"
	"sync"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost/internal/base/keys"
)

// The steps of a round, as CometBFT numbers them in last-vote.json.
const (
	stepPropose int8 = 1 + iota
	stepPrevote
	stepPrecommit
)

// signature is what a member signed, and where. It may sign once at each height, round and step.
type signature struct {
	height int64
	round  int32
	step   int8
	block  []byte // its hash; empty in a vote for none
}

func (s signature) after(other signature) bool {
	return cmp.Or(cmp.Compare(s.height, other.height), cmp.Compare(s.round, other.round), cmp.Compare(s.step, other.step)) > 0
}

func ofVote(v *cmtproto.Vote) signature {
	if v.Type == cmtproto.PrecommitType {
		return signature{v.Height, v.Round, stepPrecommit, v.BlockID.Hash}
	}
	return signature{v.Height, v.Round, stepPrevote, v.BlockID.Hash}
}

func ofProposal(p *cmtproto.Proposal) signature {
	return signature{p.Height, p.Round, stepPropose, p.BlockID.Hash}
}

// signedRecord is all that this member is known to have signed: by its disk at the start, by
// its memory, and by what the others show it. It stands in for a disk that has forgotten.
type signedRecord struct {
	mu   sync.Mutex
	last signature
	lock signature // the last precommit for a block
	// forgotten is the last signature that the disk was found to lack.
	forgotten signature
}

func (r *signedRecord) add(s signature) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.after(r.last) {
		r.last = s
	}
	if s.step == stepPrecommit && len(s.block) > 0 && s.after(r.lock) {
		r.lock = s
	}
}

func (r *signedRecord) height() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.last.height
}

// allow returns why next may contradict a signature that the disk, whose last is onDisk, has lost.
func (r *signedRecord) allow(next, onDisk signature) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.last.after(onDisk) {
		r.forgotten = r.last
	}
	if !next.after(r.forgotten) {
		return errors.New("this step was signed before the disk was lost")
	}
	lockForgotten := r.lock.height == next.height && !r.lock.after(r.forgotten)
	if lockForgotten && next.step == stepPrevote && !bytes.Equal(next.block, r.lock.block) {
		return errors.New("another block was precommitted before the disk was lost")
	}
	return nil
}

// evidence is what one member has seen another sign at the undecided height.
type evidence struct {
	Proposal []byte
	Votes    [][]byte // the last one, and the last precommit for a block
}

func evidenceOf(machine *cmtconsensus.State, member keys.ID) (e evidence) {
	if machine == nil {
		return e
	}
	state := machine.GetRoundState()
	if state.Proposal != nil {
		e.Proposal, _ = state.Proposal.ToProto().Marshal()
	}
	for round := state.Round + 1; round >= 0; round-- {
		for _, set := range []*types.VoteSet{state.Votes.Precommits(round), state.Votes.Prevotes(round)} {
			index, _ := state.Validators.GetByAddress(publicKey(member).Address())
			if index < 0 || set.GetByIndex(index) == nil {
				continue
			}
			vote := set.GetByIndex(index)
			locks := vote.Type == cmtproto.PrecommitType && !vote.BlockID.IsZero()
			if len(e.Votes) == 0 || locks {
				encoded, _ := vote.ToProto().Marshal()
				e.Votes = append(e.Votes, encoded)
			}
			if locks {
				return e
			}
		}
	}
	return e
}

// signedBy returns the parts of the evidence that bear member's signature.
func (e evidence) signedBy(chain string, member keys.ID) (list []signature) {
	var proposal cmtproto.Proposal
	if proposal.Unmarshal(e.Proposal) == nil && wellFormed(proposal.BlockID) &&
		publicKey(member).VerifySignature(types.ProposalSignBytes(chain, &proposal), proposal.Signature) {
		list = append(list, ofProposal(&proposal))
	}
	for _, encoded := range e.Votes[:min(len(e.Votes), 2)] {
		var vote cmtproto.Vote
		if vote.Unmarshal(encoded) == nil && types.IsVoteTypeValid(vote.Type) && wellFormed(vote.BlockID) &&
			publicKey(member).VerifySignature(types.VoteSignBytes(chain, &vote), vote.Signature) {
			list = append(list, ofVote(&vote))
		}
	}
	return list
}

// wellFormed guards CometBFT's encoding for signatures, which panics on a bad block ID.
func wellFormed(id cmtproto.BlockID) bool {
	_, err := types.BlockIDFromProto(&id)
	return err == nil
}
