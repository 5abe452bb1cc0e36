package engine

import (
	"slices"

	"github.com/cometbft/cometbft/types"

	"lanternpost/internal/base/keys"
)

// SignedTwice returns the members in force whose keys this one has seen, since its start, on two
// votes that contradict each other. Such a key is stolen or in use twice, or its disk was lost in mid-vote.
func (l *Log) SignedTwice() []keys.ID {
	return slices.DeleteFunc(slices.Clone(l.Validators()), func(id keys.ID) bool {
		_, seen := l.signedTwice.Load(id)
		return !seen
	})
}

func (l *Log) noteSignedTwice(member keys.ID) {
	if _, known := l.signedTwice.LoadOrStore(member, true); !known {
		l.cfg.Logger.Error("an authority's key has signed two votes that contradict each other", "authority", member)
	}
}

// conflicts stands for CometBFT's evidence pool. It hears of other members' votes, whose signatures have been checked.
type conflicts struct {
	log     *Log
	members []Peer
}

func (c conflicts) ReportConflictingVotes(vote, _ *types.Vote) {
	for _, member := range c.members {
		if slices.Equal(publicKey(member.ID).Address(), vote.ValidatorAddress) {
			c.log.noteSignedTwice(member.ID)
		}
	}
}
