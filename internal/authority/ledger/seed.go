package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
)

// seedPatience is how many epochs a draw waits for its secrets. It outlasts a lying proposer, who can leave out honest votes.
const seedPatience = 24

// seedDraw draws a random seed by commit and reveal. Each vote of one epoch has the hash of a fresh
// secret, later votes have the secret, and the seed is the hash of those. An authority that
// holds its own back gets another seed, so each liar can choose between two.
type seedDraw struct {
	Epoch   uint64
	Commits []seedCommit // by author
}

type seedCommit struct {
	Author keys.ID
	Start  int64 // of its vote, in Unix milliseconds
	Hash   [32]byte
	Secret []byte // once it is revealed
}

// seedPart is a vote's: a hash for a draw that begins with it, and the secret for the draw that is under way.
type seedPart struct{ hash, secret [32]byte }

func commitment(author keys.ID, secret [32]byte) [32]byte {
	return sha256.Sum256(append(author[:], secret[:]...))
}

func (s *State) seedPart(author *keys.Identity, start int64) (part seedPart) {
	// A secret is derived, so that a restart does not lose it.
	secret := func(epoch uint64, start int64) crypt.Secret {
		return crypt.Secret(sha256.Sum256(author.Ed25519().Seed())).Derive(fmt.Sprintf("lanternpost seed %d %d %s", epoch, start, s.name))
	}
	part.hash = commitment(author.ID(), secret(s.Weights.Epoch+1, start))
	if draw := s.standIns.Drawing; draw != nil {
		for _, commit := range draw.Commits {
			if commit.Author == author.ID() {
				part.secret = secret(draw.Epoch, commit.Start)
			}
		}
	}
	return part
}

func beginDraw(epoch uint64, ballots []ballot) *seedDraw {
	d := &seedDraw{Epoch: epoch}
	for _, b := range ballots {
		d.Commits = append(d.Commits, seedCommit{Author: b.author, Start: b.vote.Start.UnixMilli(), Hash: b.vote.seed.hash})
	}
	return d
}

// with returns the draw with the secrets that ballots reveal.
func (d *seedDraw) with(ballots []ballot) *seedDraw {
	next := &seedDraw{Epoch: d.Epoch, Commits: slices.Clone(d.Commits)}
	for _, b := range ballots {
		for i, commit := range next.Commits {
			if commit.Author == b.author && commit.Hash == commitment(b.author, b.vote.seed.secret) {
				next.Commits[i].Secret = b.vote.seed.secret[:]
			}
		}
	}
	return next
}

func (d *seedDraw) overdue(epoch uint64) bool { return epoch >= d.Epoch+seedPatience }

// seed returns the hash of the secrets that are in, and their number.
func (d *seedDraw) seed() (seed [32]byte, revealed int) {
	var secrets []byte
	for _, commit := range d.Commits {
		if commit.Secret != nil {
			secrets, revealed = append(secrets, commit.Secret...), revealed+1
		}
	}
	return sha256.Sum256(secrets), revealed
}
