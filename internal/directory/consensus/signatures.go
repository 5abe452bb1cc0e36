package consensus

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"lanternpost/internal/base/keys"
)

const (
	signatureSize = 1 + ed25519.SignatureSize
	// maxSignatures is a quorum of the most authorities that a network can have.
	maxSignatures = 2*MaxAuthorities/3 + 1
)

// Quorum returns how many of n authorities must sign: 2f+1 of 3f+1.
func Quorum(n int) int { return 2*n/3 + 1 }

// Faulty returns f, how many of n authorities may lie.
func Faulty(n int) int { return (n - 1) / 3 }

// statement is something that a quorum of the authorities signs. Their signatures travel
// end to end, each after the first byte of its signer's ID.
type statement struct {
	purpose string
	message []byte
}

func (s statement) sign(authority *keys.Identity) []byte { return authority.Sign(s.purpose, s.message) }

func (s statement) signedBy(authority keys.ID, signature []byte) bool {
	return authority.Verify(s.purpose, s.message, signature)
}

// gather joins as many valid signatures as fit, or returns ErrUnsigned.
func (s statement) gather(authorities []Authority, signatures map[keys.ID][]byte) (joined []byte, err error) {
	for _, id := range distinctIDs(authorities) {
		if len(joined) < maxSignatures*signatureSize && s.signedBy(id, signatures[id]) {
			joined = append(append(joined, id[0]), signatures[id]...)
		}
	}
	if len(joined) < Quorum(len(authorities))*signatureSize {
		return nil, ErrUnsigned
	}
	return joined, nil
}

// verify checks that a quorum of the authorities is among the signers. It ignores the others.
func (s statement) verify(authorities []Authority, joined []byte) error {
	if quorum := Quorum(len(authorities)); s.signers(distinctIDs(authorities), joined, quorum) < quorum {
		return ErrUnsigned
	}
	return nil
}

// signers counts those of some distinct keys that have signed, and stops at enough.
func (s statement) signers(ids []keys.ID, joined []byte, enough int) (found int) {
	for _, id := range ids {
		for item := range slices.Chunk(joined, signatureSize) {
			if found < enough && item[0] == id[0] && s.signedBy(id, item[1:]) {
				found++
				break
			}
		}
	}
	return found
}

func distinctIDs(authorities []Authority) []keys.ID {
	ids := make([]keys.ID, len(authorities))
	for i, a := range authorities {
		ids[i] = a.ID
	}
	slices.SortFunc(ids, func(a, b keys.ID) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(ids)
}
