package engine

import (
	"path/filepath"
	"slices"

	"github.com/cometbft/cometbft/types"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
)

// SignedTwice returns the members in force whose keys this one has seen on two
// votes that contradict each other. Such a key is stolen or in use twice, or its disk was lost in mid-vote.
func (l *Log) SignedTwice() []keys.ID {
	return slices.DeleteFunc(slices.Clone(l.Validators()), func(id keys.ID) bool {
		_, seen := l.signedTwice.Load(id)
		return !seen && config.IsMissing(l.reportPath(id))
	})
}

func (l *Log) reportPath(member keys.ID) string {
	return filepath.Join(l.cfg.Dir, "signed-twice-"+member.String())
}

// noteSignedTwice also keeps the report in memory, for a disk that fails.
func (l *Log) noteSignedTwice(member keys.ID) {
	if _, known := l.signedTwice.Load(member); known {
		return
	}
	l.cfg.Logger.Error("an authority's key has signed two votes that contradict each other", "authority", member)
	if err := config.WriteAtomic(l.reportPath(member), nil, 0o600); err != nil {
		l.cfg.Logger.Error("a restart will forget that report", "error", err)
	}
	l.signedTwice.Store(member, true)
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
