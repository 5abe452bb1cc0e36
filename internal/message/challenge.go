package message

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// MaxWorkBits is the hardest challenge: some seconds of one core.
const MaxWorkBits = 26

// Challenge is a flooded inbox's price for a new stream, in the manner of Hashcash.
type Challenge struct {
	Seed [16]byte
	Bits uint8
}

// Met reports whether nonce answers the challenge for a stream.
func (c Challenge) Met(stream StreamID, nonce uint64) bool {
	var input [40]byte
	copy(input[:], c.Seed[:])
	copy(input[16:], stream[:])
	binary.BigEndian.PutUint64(input[32:], nonce)
	digest := sha256.Sum256(input[:])
	return bits.LeadingZeros64(binary.BigEndian.Uint64(digest[:])) >= int(c.Bits)
}

// Solve returns the first nonce, counting from a given one, that answers the challenge.
func (c Challenge) Solve(ctx context.Context, stream StreamID, nonce uint64) (uint64, error) {
	for ; !c.Met(stream, nonce); nonce++ {
		if nonce%4096 == 0 && ctx.Err() != nil {
			return 0, context.Cause(ctx)
		}
	}
	return nonce, nil
}
